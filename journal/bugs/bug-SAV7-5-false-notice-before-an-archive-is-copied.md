# SAV7-5: a new consumer gets `no_checkpoint` from a replica that has yet to copy an archive

- **State:** fixed
- **Test:** `TestNewConsumerGetsNoNoticeFromAReplicaThatHasYetToCopyItsArchive` in `internal/testing/sim`

Found by an independent model tester: four of five hosts started after a shutdown, and a new group got the notice although no message had ever been removed.

**Cause.** The answering replica resolves a new consumer's start in its own archives, and answered "unknown" without one.

**Fix.** It answers "busy" until it has the archive's snapshot, and the gateway repeats the read.

**Failed attempt.** A check of the running copies missed the time between the inheritance and the next sweep, which creates them.

**Cost.** A new consumer waits for that snapshot. If the copy is lost, has stalled for 2 s on an unreachable source, or lacks memory, the replica cannot tell, and the consumer gets the notice.
