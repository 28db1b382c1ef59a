# UNL-21: a wildcard's gap notice follows newer retained messages

- **State:** open
- **Test:** `TestGapNoticeFollowsTheRetainedMessages` in `internal/gateway/mqtt`
- **Known issue:** A wildcard that resumes behind the window with unread retained messages gets those before its gap notice, even the ones that are newer than a missed message. The notice still arrives, and each topic stays in order.

An independent model tester showed it again on real processes: 200 newer messages preceded the notice. It is [ZRE-1](bug-ZRE-1-retained-message-precedes-the-gap-notice.md), whose fix was undone because it lost messages.

**Cause.** A shard's cursor is held until its last page of retained messages, and meets the gap only then. The fetch of successors does not change that.

**Considered, and not built.** An early notice only for a resumed read, without moving the cursor, would avoid the loops of the first fix. But it scans every shard twice at each such reconnect, and it does nothing for a client that subscribes again after its CONNECT, as most do. A client that subscribes again at each notice would also reload twice.
