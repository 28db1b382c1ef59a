# SYS-7: the survivor held its retained messages twice

- **State:** fixed
- **Test:** `TestSurvivorHoldsTheInheritedStateOnce` and `TestSurvivorHoldsFewShardsTwiceAtATime` in `internal/broker`
- **Change:** A survivor frees its old copy of a shard's retained messages and sessions as soon as the new generation has them. It needs no `finalize`.

Found by an independent model tester.

With retained messages at 59% of 512 MiB, the survivor reached 718 MiB and refused publishes. Its archives kept them for a window beside the new replicas.

A broker now frees that part of an archive when its own replica of the shard has finished the inheritance. `inheritance_exceeds_memory.py` exits with 0 at a peak of 564 MiB, and its control at 562 MiB.

A shard is still held twice during its own copy. With 48 shards instead of 256, all were copied at once, and the peak was 617 MiB. So a leader whose unfinished copies exceed
1/32 of its memory limit now continues one at a time, which gave 553 MiB. That makes a large inheritance slower on a network with long round trips.
