# MQTT-9: a resume during a broker's failover lost QoS 0 deliveries

- **State:** fixed
- **Test:** `TestResumeInAFailoverWaitsForTheRelease` in `internal/gateway/mqtt`
- **Change:** A session that resumes during a failover gets the QoS 0 messages that had not reached its client. It works before `finalize`. Such a resume can wait up to 1 s longer for its previous connection.

Found by an independent model tester: up to 3 of 12 phones missed a message when they resumed while one broker hung.

## Cause

The takeover notice or the final save needed longer than the 250 ms of `releaseTimeout`. The new connection took that for a gateway's death, and skipped every
QoS 0 message before its CONNECT.

## Fix

The timeout starts when the notice is stored, and again after a slow read of the record, up to 1 s later. If it still passes, nothing is skipped: see
[K5](bug-K5-qos0-skipped-after-a-resume.md).

## Results

`qos0_lost_in_broker_failover.py` and its control exit with 0.
