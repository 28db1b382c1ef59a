# SDK-7: a failing topic fills the shared attempt window

- **State:** fixed
- **Test:** `TestUnansweredShardDoesNotHoldBackAnother` in `internal/sdk/clientcore`
- **Change:** Publishes to a shard without a leader delay a `Conn`'s other topics by about 10 ms instead of 3 s. It needs the new SDK.

It was found by an independent model tester: after 300 small publishes to a topic without a majority, a healthy topic waited 2.64 s.

**Cause.** Only an answer frees the SDK's window, and the gateway holds a leaderless shard's attempts for 3 s.

**Fix.** When a full window has been silent for 10 ms, or twice the latest latency, one attempt passes for a shard that has none unanswered (`producer/bypass.go`). Its answer frees the window. Each unanswered one
makes the next wait longer, so an overloaded gateway gets few. A pong cannot free the window, since a gateway also sends pongs while it does not read.

**Scripts.** `failing_topic_blocks_others.sh` and its control exit with 0. The healthy topic waited 9 ms.
