# CLI-1: a will followed the next connection's messages if its delay equalled the session expiry

- **State:** fixed
- **Test:** `TestWillPrecedesAConnectionRightAfterItsSessionsEnd` in `internal/gateway/mqtt`
- **Change:** A reconnect right after a session's expiry publishes its delayed will before the CONNACK. It needs `finalize`; the record stays 15 s longer than the will's delay.

Found by an independent model tester, without a fault. The session's record expired up to 100 ms before the will's shard published the will, and had the only reference to it. The record
now outlives its session, as described in [MQTT-5](bug-MQTT-5-aborted-handshake-loses-will.md); [REC-2](bug-REC-2-will-follows-next-connection.md) covers outages.

`will_after_session_expiry.py` and its control exit with 0.
