# COP-6c: a survivor of the previous release can admit its own stop

- **State:** fixed
- **Test:** `TestSurvivorOfThePreviousReleaseRefusesItsOwnStop` in `internal/catalog/processtest`
- **Symptom:** If the only survivor of a loss beyond f and the catalog's leader both run 8b2de0e, the survivor's SIGTERM does not wait for its messages to expire. Run `safe-to-stop` against an upgraded broker first.

What remains of [COP-6b](bug-COP-6b-survivor-of-the-previous-release.md). It is [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md) on brokers that lack its fix.

**No fix is possible in this release.** The stop is decided between two processes of 8b2de0e, as in a cluster that is never upgraded.

**Closed.** The release after d4d5e483 enters only a cluster that is finalized at peer protocol 5, so no node of 8b2de0e and no shard of version 4 takes part. The test now asserts the right behavior of a survivor that runs d4d5e483.
