# CLI-4: completed QoS 2 deliveries repeat if two gap notices overlap

- **State:** fixed
- **Test:** `TestAcknowledgedNoticeIsNotRepeatedWhileAnotherIsPending` in `internal/gateway/mqtt`
- **Change:** A session that reconnects with an unacknowledged gap notice repeats only that notice and what follows it. It needs no `finalize`.

Found by an independent model tester. A session with positions got 44 deliveries of 40 QoS 2 messages, and an acknowledged notice again.

**Cause.** A subscription saved its cursors from before the first notice until no notice was pending. Under a short retention rule, they might never advance.

**Fix** (`pending_gap.go`). Each notice keeps the cursors that it moved, and holds back only those, until its own acknowledgment.

**Scripts.** `qos2_repeats_between_notices.py` and its control hold.
