# VMQ-6: the refusal of one late CONNECT admitted a second

- **State:** fixed
- **Test:** `TestRefusedLateConnectAdmitsNoSecondOne` in `internal/gateway/mqtt`
- **Change:** A CONNECT that is over 12 s old when its gateway claims the session is closed, whatever the record says. It works before `finalize`.

Found by an independent model tester, as the rest of [MQTT-4](bug-MQTT-4-late-connect.md), with two gateways that paused for 19 s.

The limit of 12 s applied only without a record. The older CONNECT was refused, but had written a record, and the second was later than that one. The limit now applies with any record.

`two_stale_connects.py` and its control exit with 0.
