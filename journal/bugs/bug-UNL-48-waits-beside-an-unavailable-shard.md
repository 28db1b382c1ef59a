# UNL-48: requests wait beside a shard without a majority

- **State:** documented, and no fault of the server: each wait needs more than f failures.
- **Test:** `TestTakeoverClosesAConnectionWhoseNoticeShardIsUnavailable` and `TestSubscribeWaitsOutAnOutage` in `internal/gateway/mqtt`, and `TestShardRefusesWritesUntilAnUnreachableSurvivorIsDeclaredLost` in `internal/broker`
- **Behavior:** While a shard has no majority, an MQTT session's takeover can take 5 s, and a SUBSCRIBE to one of its topics waits for up to 2 minutes. After a re-creation, a reader waits a minute for an unreachable survivor.

From the project's earlier records. An independent model reviewer judged these waits to be outside the promises: the limit of 2 s covers up to f failed replicas of a shard, and none of them gives a wrong answer.
Each timeout is the time for which an answer without a gap or a refusal is still possible.
