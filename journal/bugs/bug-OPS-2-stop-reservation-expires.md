# OPS-2: a stop's reservation expires during the shutdown

- **State:** fixed
- **Test:** `TestStoppingBrokerCountsAsStoppedUnderAnyLeader` in `internal/catalog/control`
- **Change:** Hosts stop in turn also if `--shutdown-timeout` exceeds 30 s. This needs no `finalize`.

Found by an independent model tester. With `--shutdown-timeout 120s`, three hosts were admitted at 0, 30 and 60 s and exited together, which lost every message.
The leader's reservation ended after 30 s. [OPS-1](bug-OPS-1-stop-admits-second-host.md) has the fix. `stop_reservation_expires.py` and its control exit with 0.
