# K18c: a member that leaves after an interrupted call does not report it

- **State:** fixed
- **Test:** `TestLastCallOfAMemberThatOutlastsItsGatewayIsNotRepeated` in `cmd/hivelane`, and `TestLateAcknowledgmentOutlastsItsMember` in `internal/gateway/group`
- **Change:** A call that outlasts its gateway's `--shutdown-timeout` is also not repeated if it is the member's last. Such a member needs up to 5 s longer to leave if no gateway is reachable.

A part of [K18b](bug-K18b-unreported-call-repeats.md), from the project's earlier records.

**Cause.** The SDK reports after its next join, and a member whose context had ended made none. The gateway also dropped the pending reports of a member that left, and a stored report expired after a minute.

**Fix.** The member joins, reports and leaves. The gateway confirms the leave once the reports are stored, and they last for the retention window.
