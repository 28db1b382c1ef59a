# OPS9-2: a repaired host makes the next crash a large loss

- **State:** fixed
- **Test:** `TestRepairedHostDoesNotPaceTheNextRepair` in `internal/catalog/control`

Found by an independent model tester, in the [pacing of repairs](../repair-pacing.md). No release had it. One of six idle hosts was drained and stopped, or had crashed and was repaired.
The repair after one further crash then took 13 s instead of 6, and a second crash after 8 s left 33 to 37 of 256 shards without a majority.

**Cause.** Every broker that was down counted as part of the present loss, and two machines of up to 15 exceed an eighth.

**Fix.** Only brokers with members on record start a large loss. A repaired one still counts while its own large loss lasts or most of its zone is down, so that its return is paced (`TestReturnOfARepairedZoneIsPacedUnderANewLeader`). A drained one never does.

**Cost.** If several machines that are not most of a zone were lost together and repaired, and the catalog's leader has changed since, their return is an ordinary rebalance.
