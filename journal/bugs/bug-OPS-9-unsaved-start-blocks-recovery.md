# OPS-9: a start on a full disk makes an intact directory an old copy

- **State:** fixed
- **Test:** `TestStartOnAFailedDiskLeavesItsSuccessorAProof` and `TestBrokerRegistersAgainOnceItHasSavedItsStart` in `internal/catalog`
- **Change:** Shards are re-created unaided after a restart of more than f hosts, also if a broker had started on a full or read-only disk. This needs no `finalize`, only an upgraded catalog leader.

Found by two independent model testers; the other report is CORE-6.

## How it showed

A broker started on a full disk. All hosts then crashed, and started with their directories on working disks. 12 of 16 shards stayed unavailable until `recover`.

## Cause

The broker registered a start count that it could not save. The next process had the same count, took its directory for an old copy, drew a new ID, and so could not prove its predecessor gone.

## Fix

A registration says whether its count is unsaved. Such a process still proves its predecessors gone, but the catalog records the count that is on disk, which every later process exceeds.
Once the disk takes the write, the broker registers again, so that an older copy is detected as before. The record has no new field.

Space reserved for the count was rejected, because it would not help on a read-only disk.

## Elsewhere

- A broker with damaged Raft storage draws a new ID. While that is unsaved, it now registers under the ID on disk ([SYS-13](bug-SYS-13-damaged-log-on-read-only-disk.md)).
- `recover --catalog` ignored such a broker's former ID, and demanded that it be named as lost. It now uses the same proof as a registration. This follows from the code, and was not run.

`full_disk_start_blocks_recovery.py`, `full_disk_start_blocks_recreation.sh` and their controls exit with 0.
