# VCO-4: before `finalize`, copies of the directories take over a cluster that is silent for a moment

- **State:** fixed
- **Test:** `TestCopyWithoutAFingerprintIsFoundByItsTimes` in `internal/catalog`
- **Change:** On Linux, a copy of a data directory that has kept its files' times counts as an empty directory also before `finalize`.

Found by an independent model tester, against the fix of [SYS-11](bug-SYS-11-copy-evicts-running-broker.md). Directories of the previous release were copied and started while their originals were paused for 2.5 s. The copies became the live catalog's voters, and shards were re-created.

Such a directory has no fingerprint of its lock, and a silent original cannot be told from a machine that is gone. A copy that keeps the times, as `cp -a`, `tar` and `rsync -a` do, has an `identity.json` that was
created after its last modification. A broker now takes that for a copy too.

A copy with new times, of a directory without a fingerprint, looks like an original. If its original is also silent, the case is that of [K3](bug-K3-recover-of-running-brokers.md).

`copy_beside_previous_release.py` exits with 0 in four of four runs.
