# STA9-2: with an fsync of 2 s, `shutdown` disconnected every client and then failed

- **State:** fixed
- **Test:** `TestShutdownRefusesBeforeTheDrainWithoutAMajorityOfFastVoters` in `internal/node/admin`

An independent model tester found it: on three hosts with such disks, the check passed, and each attempt failed after 31 s with no leader of the catalog.

**Cause.** The saves start with a commit of the catalog, which follows the drain. A Bolt transaction has up to three fsync calls within one timeout of 5 s, so that commit failed the disks.
An idle voter writes nothing, and since the fix of OPS9-3 nothing else had marked those disks as failed.

**Fix.** The check times one fsync in each broker's data directory. It refuses unless a majority of the voters finish within 1.25 s, a quarter of the timeout, in one of two measurements.
A trial commit was rejected, because it would itself fail the disks, and only some transactions have the third fsync.

**Cost.** A slow disk adds up to 2.5 s to the check. `--force` does not override the refusal, also at 1.5 s, where a second attempt used to succeed after an outage of 72 s.
Disks that slow down after the check can still fail the command, which can be repeated. A broker of the previous release measures nothing, and counts as fast.
