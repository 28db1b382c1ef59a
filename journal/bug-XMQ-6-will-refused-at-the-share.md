# XMQ-6: a subject at its share could not connect with a will

- **State:** fixed
- **Test:** `TestSubjectAboveItsShareConnectsToRemoveARetainedMessage` in `internal/gateway/mqtt`
- **Change:** A subject at its share of the brokers' memory can also connect with a will below 1 KiB.

Found by an independent model tester, as the rest of [PHO-7](bug-PHO-7-connect-refused-at-the-share.md), which exempted only the session's record. The will's now has the same exemption.

**Scripts.** `removal_with_will_refused.py` and its control hold.
