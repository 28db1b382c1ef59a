# HOS9-1: `ban` took a heartbeat of the previous release for a confirmation

- **State:** fixed
- **Test:** `TestHeartbeatOfThePreviousReleaseConfirmsNoBan` in `internal/catalog`

Found by an independent model tester. The packets from the catalog's leader to a gateway of 9bf675b9 were dropped. `ban` exited with 0, and the subject published for 2.5 s more.

**Cause.** A heartbeat shows only the direction to the leader.

**Fix.** Only a reported version of the list confirms it.

**Cost.** While any node runs the previous release, `ban` and `unban` exit with 1 after 5 s and name it. The change is stored and sent.
