# ZCO-1: a replica without a leader did not learn of a later purge

- **State:** fixed
- **Test:** `TestIsolatedReplicaServesNoPurgedMessage` in `internal/broker`. The test for peer protocol 5 was deleted with that mechanism.
- **Change:** A replica without a leader also learns of the purges that follow its loss of the leader.

Found by an independent model tester, against the fix of [YCO-3](bug-YCO-3-purged-messages-during-an-outage.md). The replica asked each member only once per session.

A member now sends its purges again to those that have asked, after each purge or snapshot. `purge_after_request.py` and its control exit with 0.
