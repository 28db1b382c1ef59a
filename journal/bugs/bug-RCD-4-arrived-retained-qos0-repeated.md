# RCD-4: a resumed wildcard repeated retained QoS 0 messages after their successors

- **State:** fixed
- **Test:** `TestResumedWildcardRepeatsNoArrivedRetainedQoS0Message` in `internal/gateway/mqtt`
- **Change:** A wildcard that resumes behind an unacknowledged retained delivery repeats no retained QoS 0 message that has arrived. It needs `finalize`.

Found by an independent model tester: `b1 c1 b2 c2 b1 c2` after a plain reconnect.

**Cause.** The saved progress stops at the first unacknowledged retained delivery. Live messages have a second cursor for what has arrived beyond that, and retained ones had none.

**Fix.** Session format 5 also stores each shard's last arrived topic, and the resume skips the QoS 0 messages up to it.

**Scripts.** `rcd4_retained_qos0_repeated_after_successor.py` and its control hold.
