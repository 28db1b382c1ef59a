# OPR7-3: `ban` had the wrong exit code beside an old gateway, and after an election

- **State:** fixed
- **Test:** `TestHeartbeatOfThePreviousReleaseConfirmsNoBan` and `TestNewLeaderExpectsNoConfirmationFromAStoppedGateway` in `internal/catalog`

Found by an independent model tester. What remains is [OPR7-3c](bug-OPR7-3c-ban-through-the-previous-release.md).

**An old gateway.** During an upgrade, a gateway of the previous release lost its link to the leader. `ban` exited with 0, and the gateway acknowledged the subject's publishes for 3 s more. Its open session had counted as a confirmation. The first fix counted a heartbeat that arrived after the change, which was [wrong too](bug-HOS9-1-heartbeat-confirms-a-ban.md).

**A stopped gateway.** A new leader had a history from before a gateway's clean stop, and `ban` failed for that gateway. The monitor applies stop notices only after a grace period. Now a ban applies them at its timeout too. Applying them at once would be wrong, because a gateway sends its notice before its drain, and may only have yet to find the new leader.
