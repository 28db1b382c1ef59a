# RCD-5: after a gateway's death, a repeated retained message lacked the DUP flag

- **State:** fixed
- **Test:** `TestRetainedMessageAndGapNoticeHaveDUPAfterAGatewaysDeath` in `internal/gateway/mqtt`
- **Change:** Retained messages and gap notices that a session may repeat after a gateway's death have the DUP flag.

Found by an independent model tester.

**Cause.** A delivery after the last save got the flag only if it was a live message.

**Fix.** Without a final save, the retained messages that the resume continues have it too, and so do the gap notices of the first minute.

**Scripts.** `rcd5_repeated_retained_without_dup.py` and its control hold.
