# OPS-3: `safe-to-stop` counts on a host that is shutting down

- **State:** fixed
- **Test:** `TestAdmittedBrokerCountsAsStoppedUntilItsExit` in `internal/catalog`
- **Change:** `safe-to-stop` counts a host that is shutting down as stopped, and `status --wait` waits for it. This needs no `finalize`.

Found by an independent model tester. The command agreed to one host's stop 2 s after another's had been admitted, and 1,000 messages were lost.
`CheckStop` knew nothing of admitted stops. [OPS-1](bug-OPS-1-stop-admits-second-host.md) has the fix. `safe_to_stop_ignores_stopping_host.py` and its control exit with 0.
