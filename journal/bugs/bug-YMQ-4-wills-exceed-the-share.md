# YMQ-4: a subject at its share filled the brokers through its wills

- **State:** fixed
- **Test:** `TestWillsOfASubjectAboveItsShareDoNotFillTheBrokers` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the fix of [XMQ-6](bug-XMQ-6-will-refused-at-the-share.md). Wills were exempt from the share, so devices that reconnected in a loop took the brokers past 80% of their memory.

That fix was undone, and the tester's script then held. The test fails with that fix. Its replacement stops at 75%.
