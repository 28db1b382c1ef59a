# HIST-4: a client's only open connection was closed as taken over

- **State:** fixed
- **Test:** `TestLateConnectReplacesNoLaterConnection` in `internal/gateway/mqtt`
- **Change:** A connection that its client has given up no longer closes the current one; see MQTT-4.

Found by an independent model tester, with paused hosts. It has the cause and the fix of [MQTT-4](bug-MQTT-4-late-connect.md).

`late_connect_takes_session.sh` and its control exit with 0. That script showed the bug in only one run of three, so the test is the evidence.
