# GDE-1: a wildcard that subscribed again at each gap notice got the same notice forever

- **State:** fixed
- **Test:** `TestSubscribeAtEachGapNoticeGetsTheSurvivorsOfARetentionRule` in `internal/gateway/mqtt`
- **Change:** None against 8b2de0e: the regression is in no release.

Found by an independent model tester, in a fix of [ZRE-1](bug-ZRE-1-retained-message-precedes-the-gap-notice.md). Under a retention rule, the session got up to 187 notices in 15 s, and none of its 200 surviving messages.

**Cause.** The early notice of a gap behind surviving messages could not move the cursor. The SUBSCRIBE started the pages anew, and so met the same gap.

**Fix.** That fix is undone, since the order of ZRE-1 loses nothing.

**Scripts.** `gap_resubscribe_loop.py` and its control hold.
