# VGR-4: a handover discards most of a late acknowledgment

- **State:** fixed
- **Test:** `TestLateAcknowledgmentOutlastsAHandover` in `internal/gateway/group`
- **Change:** A call that was reported after its gateway's exit is also not repeated if its shard moves again meanwhile.

The rest of [K18](bug-K18-drain-timeout-repeats-call.md), found by an independent model tester: several members joined again 0.5 s apart, and up to 1,000 reported messages ran twice.

**Cause.** The first passed message cleared the token in the lease, and the other digests were only in the holder's memory.

**Fix.** A holder that has digests left stores the token again, and the next one continues from the middle of the record.

**Scripts.** `drain_timeout_many_members.py` exits with 0 after 20 rounds.
