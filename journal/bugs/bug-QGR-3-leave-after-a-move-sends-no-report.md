# QGR-3: a member that leaves after a move does not report its calls

- **State:** fixed
- **Test:** `TestMemberThatLeavesAfterAMoveJoinsToReportItsCall` in `internal/sdk/clientcore`
- **Change:** See TRE-2.

The rest of TRE-2 and K18c, found by an independent model tester.

**Cause.** Only a failure frame made a leaving member join for its report. A GoAway during a call now does too.
