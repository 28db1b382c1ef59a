# PER-12: a ban during a loss beyond f did not cancel the inherited wills

- **State:** fixed
- **Test:** `TestBanDuringAnOutageCancelsTheInheritedWills` in `internal/broker`
- **Change:** A re-created shard cancels the wills of banned subjects that it has inherited.

Found by an independent model tester. 11 of 40 such wills were published. The new leader searched for them once, before the inheritance had brought them.

It now searches after the inheritance. `ban_in_outage_keeps_will.py` and its control exit with 0.
