# OPR7-3c: `ban` through a host of the previous release exits with 0 without confirmations

- **State:** fixed
- **Test:** `TestBanThroughThePreviousReleaseIsNotReportedAsConfirmed` in `cmd/hivelane`; `TestBanNamesTheNodesThatLackIt` in `internal/catalog`

Found by an independent model tester, with a paused gateway. The old host decodes the leader's answer and encodes it again without `unconfirmed_nodes`. An old leader collects no confirmations.

**Fix.** The answer has the field `confirmed`, which the previous release neither sets nor forwards, and the command fails without it.

**Also seen.** Without a fault, publishes on an open connection were acknowledged for up to 21 ms after the exit code 0. A node confirmed that it had the list, before its event loop had it. The loop now confirms, and
starts to close the connections in the same iteration. That time was not measured again.

**Cost.** `ban` and `unban` exit with 1 while `--admin` names a host of the previous release or one leads the catalog, although the change is stored and sent. That release has no confirmations that the command could collect.
