# COP-3: a failover within 10 s of a re-creation ended publishes as unknown

- **State:** fixed
- **Test:** `TestFailoverSoonAfterARecreationAcknowledgesItsPublishes` in `internal/testing/sim`, and `TestRecreatedShardCountsTheTimeThatARetrySpentOnTheLinks` in `internal/broker`
- **Change:** A publish that begins after its shard's re-creation survives a failover in that shard's first 10 s. It needs `finalize`.

Found by an independent model tester: 140 to 210 publishes ended as unknown, and none of them was stored.

**Cause.** A re-created shard must not store a retry whose first attempt may have reached the lost generation. The retry's age lacked its time on the links, so the shard assumed the limit of 10 s.

**Fix.** The leader of a re-created shard adds the link's measured bound to the age before it appends the command, also for a proxied one. From version 5 on, the shard adds nothing.

**Changed test.** The table in `internal/broker/topic/shard_test.go` runs at version 4 with the margin, and at version 5 without. At first it ran only at version 4, which a model reviewer showed to be weaker. The new test in `internal/broker` checks both outcomes at version 5, with the proposal delayed on the link.

**Cost.** Such a leader decodes each publish once more; that was not measured.
