# OPR7-3c: `ban` through a host of the previous release exits with 0 without confirmations

- **State:** open
- **Test:** `TestBanThroughThePreviousReleaseIsNotReportedAsConfirmed` in `cmd/hivelane`
- **Known issue:** During an upgrade, `ban` and `unban` exit with 0 although a node has not confirmed, if `--admin` names a host of the previous release or one leads the catalog. The change is stored.

Found by an independent model tester, with a paused gateway. The old host decodes the leader's answer and encodes it again without `unconfirmed_nodes`. An old leader collects no confirmations.

**Untried.** The answer could have a field that says that it is confirmed. Every ban with the new command would then fail while an old host leads the catalog, which breaks scripts during each rolling upgrade. That release has no confirmations that the command could collect by itself.

**Also seen.** Without a fault, publishes on an open connection were acknowledged for up to 21 ms after the exit code 0, and for 25 ms in the previous release. A node confirms that it has the list, before its event loop has closed the connections. No test covers this.
