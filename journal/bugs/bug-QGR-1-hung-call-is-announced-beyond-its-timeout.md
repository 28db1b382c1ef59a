# QGR-1: a hung call is announced beyond its timeout

- **State:** fixed
- **Test:** `TestAnnouncementOfACallEndsAtItsOwnTimeout` in `internal/sdk/clientcore`
- **Change:** See K18d. No release had this bug.

A regression of K18d, found by an independent model tester: after a gateway's stop or death, a concurrent member's hung call kept its shard for 59 s instead of 30.

**Cause.** Every call's timeout counted from the start of the member's latest one. Each now has its own, and an announcement outlasts that by at most 1 s.

**The test.** For a time it only looked for the expected frames, and so passed a mutation that announces every shard until the last call's timeout. It now compares all announcements, and fails that mutation at 60 s.
