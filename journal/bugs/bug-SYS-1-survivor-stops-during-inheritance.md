# SYS-1: the only survivor was admitted to stop before its state was copied

- **State:** fixed
- **Test:** `TestInheritingShardIsUnavailableAndKeepsItsSurvivor` in `internal/catalog/control`; `TestReplicaReportsItsInheritance` in `internal/broker`
- **Change:** A survivor of a re-creation is not safe to stop, and not drained, until its retained messages, sessions and checkpoints are copied. It needs upgraded brokers and no `finalize`.

Found by an independent model tester.

Two of three hosts crashed and restarted while the third waited after SIGTERM. It was admitted 0.9 s after the re-creation, and over 80% of 100,000 retained messages were lost. No report told the catalog of an inheritance.

Replicas now report it. Until one member has finished, the shard is unavailable, the stop of each survivor is refused, and a survivor's archive counts as a replica for `drain`. A broker with an archive and no replica
no longer skips the wait. Each request extends the archive's lifetime, which a slow copy could outlast.

`stop_during_inheritance.py`, `drained_survivor_loses_retained.py` and their controls exit with 0.
