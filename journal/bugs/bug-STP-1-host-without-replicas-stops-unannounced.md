# STP-1: a host without replicas got some between its decision to stop and its exit

- **State:** fixed
- **Test:** `TestHostWithoutReplicasGetsNoneOnceItMayStop` in `internal/node/supervisor`
- **Change:** A broker without replicas stops without waiting only if the catalog admits that, or does not answer.

Found by a model developer, with a tester's script that runs safe procedures at once (`overlapping_procedures.py`). In 2 of 12 runs, two hosts stopped within 2 ms of each other, shards lost their majority, and readers got `lost`. One of the hosts had just been undrained.

**Cause.** The catalog refused that host, since the other was stopping. Its broker had no replica, so it told its supervisor that a wait was unneeded, and set no claim. The placement made it a voter before the supervisor read that answer, up to 100 ms later.

**Fix.** The catalog admits brokers that hold nothing at any time, through the usual claim, which keeps the placement away from them. A broker no longer overrules a refusal. If it has skipped the wait for want of a catalog, the second check of OPS7-7 covers a replica that it gets afterwards.

Making the broker refuse new replicas instead would have blocked a repair for as long as its siblings wait for that very repair.

**Cost.** While a broker of 9bf675b9 leads the catalog, a host without replicas waits for its turn like any other.
