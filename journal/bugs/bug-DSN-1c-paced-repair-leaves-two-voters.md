# DSN-1c: a paced repair leaves shards with two voters for too long

- **State:** fixed
- **Test:** `TestHostPausesSoonAfterTheReturnOfAnotherZonesBrokers` in `internal/testing/sim`
- **Change:** The steps of shards that lack a replica double while no queues form.

A rehearsal on real VMs found this regression of the fix of [DSN-1](bug-DSN-1-repair-overloads-the-survivors.md), which was never released. It had six broker hosts of two nodes in three zones, 1,024 shards and 77,000 publishes/s.
One host was killed and returned empty after 15 s. Its shards came back at 20 to 30 per second. A host of another zone paused 15 s later, so 21 shards had no majority for 10 s, and 7,900 publishes failed. A returned zone's shards had two voters for 25 s.

**Cause.** Every step was a 24th of a broker's share, however much capacity was spare. The repair was paced at all because it doubles the replicas of the zone's other host. Its loops were 49% busy, at 41% of a core, and twice that exceeds the limit of 90%. So an estimate that was 8 points too high slowed the whole repair, and the refill after it.

**Fix.** A broker's steps of shards that lack a replica double, and fall back when it or over a quarter of the machines report a queue. Above its share, the estimate now only limits a step's size, and is renewed for each step. A step can span several batches of 64 shards, so that limit no longer applies per second.
Before, the test failed on 3 of 4 seeds for a host and on all 4 for a zone. Now it passes on 6 of 6. [The design](../repair-pacing.md#steps-that-double) has the failed attempts and the cost.
