# SYS-11: a started copy of a data directory evicts the running broker

- **State:** fixed
- **Test:** `TestCopyOfARunningBrokersDirectoryDoesNotStart` and `TestCopiesDoNotProveTheirOriginalsGone` in `internal/catalog`
- **Change:** A broker exits if its directory's original answers at its previous address. After `finalize`, a copy of the directory's files also counts as an empty directory, so move a directory within its file system or with its volume. If most were copied, use `recover --catalog`.

Found by an independent model tester.

## How it showed

A copy of the catalog leader's directory, started at another address, took over the catalog and made the healthy original exit. Copies of all three hosts, as in a test of a backup,
reached the live cluster through their saved addresses, and 1,000 messages were lost.

## Cause

The copy ran Raft under the original's voter ID before any check, and its lock counted as proof that the original was gone.

## Fix

- Before it serves or sends anything else, a broker whose address has changed asks its previous one. If a process with its directory's ID answers, it exits.
- `identity.json` records the inode number and the change time of the lock file. If both differ, the directory is a copy: it gets a new ID, and so neither votes as the original nor proves it gone.
  One field alone changes on a file system without stable inode numbers, or with the file's owner. The field is written once the cluster is finalized at version 5.

A copy of the whole block device whose original is unreachable cannot be told from a volume that has moved, which must keep working. That remains under [K3](bug-K3-recover-of-running-brokers.md).

`TestOldCopyOfADataDirectoryIsANewVoter` now restores its copy in place, so that it still tests the comparison of start counts.

## Results and cost

`clone_evicts_running_broker.py` exits with 0, as do its control and its drill. A broker that starts at a new address waits up to 1 s for the previous one.
