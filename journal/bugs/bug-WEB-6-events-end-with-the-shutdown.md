# WEB-6: after a shutdown and a start, the events ended with "the cluster is critical"

- **State:** fixed
- **Test:** `TestEventsEndWithTheRecoveryAfterARestartOfAllVoters` in `internal/catalog`

Found by an independent model tester. The brokers saved the events, but not the health that those had last reported. So the next leader took a healthy cluster for unchanged. They now save it in an optional member of the same file.

The tester's rider page also said that updates may be missing. It now ignores a notice with the reason `restart`. The advice during the start is [WEB-6b](bug-WEB-6b-start-advises-a-recovery.md).
