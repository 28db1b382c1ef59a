# GRP10-2: other groups' backlogs cut a member's concurrency to a tenth

- **State:** fixed
- **Test:** `TestEveryCallGetsAMessageWithoutAShare` in `internal/gateway/group`

An independent model tester found it on real processes, with the load of [GRP10-1](bug-GRP10-1-slow-call-fills-the-share.md). A member with a concurrency of 2,000 and calls of 1 s handled 160 to 280 of 1,000 messages per second. No release has it.

**Cause.** The member's share of the read-ahead counted the strands and deliveries of running calls.

The fix and its cost are those of GRP10-1.
