# MQTT-11: a paused gateway stored an old publish after the client's newer one

- **State:** fixed
- **Test:** `TestPublishOfAPausedGatewayDoesNotFollowAReturnAfterAnAbsence` in `internal/gateway/mqtt`
- **Change:** A client ID's publishes stay in order even if it is offline between two connections while an earlier gateway is paused. A persistent session with a short expiry, or more than one connection in between, needs `finalize`. After a takeover without a release, the record stays for up to 150 s instead of 15.

Found by an independent model tester: `1, 3, 2`, after a pause of 20 s in which the client connected elsewhere, left and returned.

## Cause

The second connection's release shortened the record to 15 s. The third got a new producer, which did not fence the first.

## Fix

A connection that takes an unreleased record keeps it until that owner's lease has ended, and format 5 passes the remaining time on. If that outlasts a
persistent session's expiry, the record stores the expiry, and the next connection compares it with the record's age.

## Results

`late_publish_after_record_expiry.py` and its control exit with 0.
