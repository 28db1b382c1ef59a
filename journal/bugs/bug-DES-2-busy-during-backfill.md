# DES-2: a replica with missing ranges answers "busy" where a complete one acknowledges

- **State:** no bug
- **Test:** `TestRestoredReplicasApplyIdentically` in `internal/broker/topic`
- **Change:** None.

Found by an independent model tester.

The answer is that of a read, a page of retained messages, whose content depends on a range that awaits backfill. It changes no state, and the gateway repeats the read.
The test permits "busy" only from a replica with missing bytes, and requires equal snapshots after every command.

An independent model reviewer checked this verdict against the code and the promises, and agreed.
