# K19: a session without a pin gets a false gap

- **State:** open
- **Test:** `TestSessionAtTheLimitOfPinsHasNoFalseGap` in `internal/gateway/mqtt`; the fixed cases are `TestSessionIsPinnedAfterAnOutageAtItsDisconnect` and `TestSessionIsPinnedIfItsGatewayDiesJustAfterTheResume` there
- **Known issue:** An MQTT session that has no pin, as at a shard's limit of pins, is ended after an absence longer than the window even if it has missed nothing.

From the project's earlier records. The cases were reproduced in the deterministic harness, and not on real processes.

| Case | State |
|---|---|
| The topic's shard has no leader at the disconnect | Fixed: the closed connection repeats its pins for about 2 minutes. |
| The gateway dies within 10 s of a resume | Fixed for a session that was saved at its disconnect and has had no recent delivery: it writes its pins with the CONNACK. After a gateway's death it still waits for its first save, which spreads a reconnect storm. |
| A shard is at its limit of pins | Open. |
| Another group's removed redelivery | It was fixed earlier: a scan names its group (`TestConsumerBehindTheWindowHasAGapExactlyIfItMissedAMessage`). |
| A filter's notice comes early | No false notice: the reader has missed a match, and still gets every surviving message. |

## Why the limit stays

To rule out a miss after the window, a shard must remember something for each filter, or the name of each expired topic. Its memory is bounded, so some limit remains. Above it, the notice is the only answer that hides no loss.

## Cost

A resume writes its pins up to 10 s earlier. A gateway keeps up to 4,096 closed connections while their pins fail.
