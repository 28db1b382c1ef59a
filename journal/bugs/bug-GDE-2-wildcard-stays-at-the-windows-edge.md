# GDE-2: a wildcard that subscribed again at each gap notice stayed at the window's edge

- **State:** fixed
- **Test:** `TestSubscribeAtEachGapNoticeLeavesTheEdgeOfTheWindow` in `internal/gateway/mqtt`
- **Change:** None against 8b2de0e: the regression is in no release.

Found by an independent model tester, in a fix of [ZRE-1](bug-ZRE-1-retained-message-precedes-the-gap-notice.md). Up to all messages that followed the reconnect expired, with 56 to 251 notices.

**Cause.** The early notice moved the cursor to the oldest stored message, which expired while the cursor was held for the pages. The next SUBSCRIBE found that new gap.

**Fix.** That fix is undone, so the oldest messages again come with the notice.

**Scripts.** `gap_edge_loop.py` and its control hold.
