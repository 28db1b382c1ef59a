# K19: a session without a pin gets a false gap

- **State:** documented, and no fault of the server: a notice beyond the window says that messages may have been missed.
- **Test:** `TestSessionAmongManyPinsHasNoFalseGap` and the other tests of `missing_pin_test.go` in `internal/gateway/mqtt`. The test for peer protocol 5 was deleted with that mechanism.
- **Behavior:** An MQTT session that has no pin is ended after an absence longer than the window even if it has missed nothing. That takes a broker that stays full or out of reach for about a window, a gateway that dies before it could write the pin or already repeats the pins of 4,096 sessions, or a shard that is at its limit of pins and has had over 4,096 topics meanwhile.

From the project's earlier records. The cases were reproduced in the deterministic harness, and not on real processes.

| Case | State |
|---|---|
| The topic's shard has no leader at the disconnect | Fixed: the closed connection repeats its pins until its session expires. It has one timer for that; with one per topic, a single session took the retries of all others. |
| The gateway dies within 10 s of a resume | Fixed: a session that has been absent for more than its lease writes its pins with the CONNACK, after `finalize` also if its previous gateway died. The pins' margin covers a shorter absence. |
| A shard is at its limit of filter pins | Fixed for up to 4,096 topics per shard, after `finalize`: the shard then keeps the record of every expired topic for the refused pin's lifetime, which answers for any filter (`overflow_pin.go`). |
| The owner is at its limit of overlapping filters | Fixed in the same way. |
| The broker has no memory for the pin | Fixed if it has some again within the window: the pin is repeated as in an outage. |
| The gateway dies just after a wildcard's SUBACK | Fixed unless the pins take over 500 ms: the SUBACK waits that long for them (`TestWildcardIsPinnedIfItsGatewayDiesAtTheSuback`). |
| The shard has more topics, or no attempt succeeds in time | Open. |
| Another group's removed redelivery | It was fixed earlier: a scan names its group (`TestConsumerBehindTheWindowHasAGapExactlyIfItMissedAMessage`). |
| A filter's notice comes early | No false notice: the reader has missed a match, and still gets every surviving message. |

## No complete fix is possible

Take a shard that has no pin for a filter, because it had no memory for one, or because none reached it. After the window, it is asked whether an expired message matched.
The filter can select any one topic, so an exact answer needs the set of all expired topics. That set grows without a bound for the session's expiry, and memory is bounded (X19).
So two histories, with and without a match, leave the same state. B8 requires the notice in the first, and the second gets it too.

A higher limit only moves that point. The kept records are charged to their publishers, so it would let a subscriber get them refused (X14). Refusing a SUBSCRIBE without a pin would break X15,
and delaying its SUBACK beyond 2 s M17.

## Cost

With 1,024 shards on three cores, the SUBACK of a pinned session's new wildcard took 9 to 25 ms instead of 4 to 10, and that of 16 wildcards about 330 ms instead of 39.

A resume writes its pins up to 10 s earlier. A gateway keeps up to 4,096 closed connections while their pins fail, and repeats those every 5 s, or every 30 s after 2 minutes. A shard at its limit of filter pins keeps up to 4,096 more topic records, which are charged to their publishers.
