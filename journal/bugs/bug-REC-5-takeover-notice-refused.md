# REC-5: a takeover left the first connection open for 50 s if its notice was refused

- **State:** fixed
- **Test:** `TestTakeoverClosesAConnectionWhoseNoticeShardIsUnavailable` in `internal/gateway/mqtt`
- **Change:** A replaced MQTT connection closes also while the brokers are full, and within 10 s while the shard of its gateway's notices is unavailable. It works before `finalize`. The notices show in `usage` as the subject `$hivelane`.

Found by an independent model tester, with full brokers and with an outage of 4 s.

## Cause

The notice was an ordinary publish whose result was ignored. An idle owner found out only at its next save.

## Fix

- A notice may use the memory that brokers reserve for sessions. All notices have one principal, which bounds their part of it. `TestFullBrokerAcceptsATakeoverNotice` in
  `internal/broker` shows that.
- A failed notice is repeated each second, until the owner has had to save.
- While the shard of its notices has no leader, a gateway saves each session at every save interval.

## Results

`takeover_notice_lost.py` exits with 0 in both cases, and so does the control of the first.
