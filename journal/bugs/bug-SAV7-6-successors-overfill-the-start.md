# SAV7-6: retained messages with successors overfill a broker at the start

- **State:** fixed
- **Test:** `TestTopicsWithSuccessorsOfARetainedMessageFitTheEstimateOfTheStart`, `TestExpiryOfAnInheritedHeadMarksItsRetainedMessage`, `TestDiscardedHeadMarksItsRetainedMessage` and `TestExpiryOfAnInheritedHeadRemovesASupersededTombstone` in `internal/broker/topic`

Found by an independent model tester. Each of 300,000 topics had a retained message and a later plain one. `shutdown` predicted 71%, the start took 91%, and every publish was refused.

**Cause.** The fix of API-1 gave such a topic a whole record in the next generation, since the expiry of its successors marks the retained message by name. The estimate counted a head.

**Fix.** Every idle topic inherits a head. A head's hash and the hash that orders the retained messages are both prefixes of the name's SHA-256, so a head that expires or is discarded finds the message in that index. It also removes a superseded tombstone, which no head had done.

**Cost.** The first expiry of a head sorts the shard's retained messages by hash, unless a reader has done so.

`successors_overfill_the_start.py` and its control exit with 0, both at 183 of 256 MiB instead of 232.
