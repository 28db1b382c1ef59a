# CORE-3: the survivor of a re-creation kept a whole window beside the new generation

- **State:** fixed
- **Test:** `TestArchivedMessagesExpireOneWindowAfterTheirPublish` in `internal/broker`
- **Change:** Messages that survived a re-creation expire one window after their publish, not counting the outage, so the survivor no longer fills up. It needs no `finalize`.

Found by an independent model tester.

A cluster that was 45% full refused a third of the next window's publishes after two of three brokers had restarted together. The archive of the old generation was frozen, and released as a whole after a window.

The sweep now expires an archive's messages by the broker's running time since it was archived. Its log time stays, because the inheritance keeps the remaining lifetimes of retained messages and records.
An archive of a halted replica stays frozen, since the fault could recur outside the recovery of `Apply`.

`recreation_fills_survivor.sh` and its control exit with 0: none of 7,801 publishes was refused, and the survivor used up to 61 of 128 MiB. The archive's retained messages are [SYS-7](bug-SYS-7-inheritance-doubles-memory.md).
