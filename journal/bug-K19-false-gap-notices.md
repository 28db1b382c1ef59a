# K19: a session without a pin gets a false gap

- **State:** open
- **Test:** `TestSessionAtTheLimitsOfPinsAndTopicsHasNoFalseGap` in `internal/gateway/mqtt`; the fixed cases are `TestSessionAtTheLimitOfPinsHasNoFalseGap`, `TestSessionIsPinnedAfterAnOutageAtItsDisconnect` and `TestSessionIsPinnedIfItsGatewayDiesJustAfterTheResume` there
- **Known issue:** An MQTT session that has no pin is ended after an absence longer than the window even if it has missed nothing. That takes a full broker, a long outage at the disconnect, or a shard that is at its limit of pins and has had over 4,096 topics meanwhile.

From the project's earlier records. The cases were reproduced in the deterministic harness, and not on real processes.

| Case | State |
|---|---|
| The topic's shard has no leader at the disconnect | Fixed: the closed connection repeats its pins for about 2 minutes. |
| The gateway dies within 10 s of a resume | Fixed for a session that was saved at its disconnect and has had no recent delivery: it writes its pins with the CONNACK. After a gateway's death it still waits for its first save, which spreads a reconnect storm. |
| A shard is at its limit of filter pins | Fixed for up to 4,096 topics per shard, after `finalize`: the shard then keeps the record of every expired topic for the refused pin's lifetime, which answers for any filter (`overflow_pin.go`). |
| It has more topics, or its broker has no memory for the pin | Open. |
| Another group's removed redelivery | It was fixed earlier: a scan names its group (`TestConsumerBehindTheWindowHasAGapExactlyIfItMissedAMessage`). |
| A filter's notice comes early | No false notice: the reader has missed a match, and still gets every surviving message. |

## Why the limit stays

To rule out a miss after the window, a shard must remember something for each filter, or the name of each expired topic. Its memory is bounded, so some limit remains. Above it, the notice is the only answer that hides no loss.

## Cost

A resume writes its pins up to 10 s earlier. A gateway keeps up to 4,096 closed connections while their pins fail. A shard at its limit of filter pins keeps up to 4,096 more topic records, which are charged to their publishers.
