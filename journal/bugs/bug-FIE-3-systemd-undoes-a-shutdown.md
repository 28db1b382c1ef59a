# FIE-3: systemd restarted a host that a shutdown had ended before it was ready

- **State:** fixed
- **Test:** `TestHostThatWasNeverReadyNotifiesSystemdAtAShutdown` in `internal/node/supervisor`

Found by an independent model tester, from systemd's source. A `Type=notify` service that exits before `READY=1` has failed, whatever its exit code. With one of three
hosts dead, the other two are never ready, so they resumed by themselves after a shutdown.

The supervisor now sends `READY=1` before that exit, and the unit also lists 0 in `RestartPreventExitStatus`. systemd itself was not run.
