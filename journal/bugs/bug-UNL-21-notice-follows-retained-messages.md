# UNL-21: a wildcard's gap notice follows newer retained messages

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestGapNoticeFollowsTheRetainedMessages` in `internal/gateway/mqtt`
- **Known issue:** A wildcard that resumes behind the window with unread retained messages gets those before its gap notice, even the ones that are newer than a missed message. The notice still arrives, and each topic stays in order.

An independent model tester showed it again on real processes: 200 newer messages preceded the notice. It is [ZRE-1](bug-ZRE-1-retained-message-precedes-the-gap-notice.md), whose fix was undone because it lost messages.

**Cause.** A shard's cursor is held until its last page of retained messages, and meets the gap only then.

## Second failed attempt

Each resumed shard first scanned up to its first message, which delivered the notice, and only then read its pages. That applied only until a connection's first notice, so it could not loop as the first fix did. The test passed.

But 20 simulated resumes at the edge of a window with 200 messages per second got 20,012 messages instead of 20,110, and 36 notices instead of 20. `TestSubscribeAtEachGapNoticeLeavesTheEdgeOfTheWindow` failed.
A rule's gap behind a surviving message still followed the pages. So it was undone.

## Third failed attempt

The shard marked a page that lists a topic with a removed message after the cursor. The gateway then sent a notice before
the page, once per connection and filter, without moving the cursor. It omitted each shard's later notice of the same
reason, unless that shard had delivered from its stream in between.

| | Main | The attempt |
|---|---|---|
| Newer messages before the notice, on real processes | 200 | 0 |
| 20 simulated resumes at the edge of the window | 11,590 messages, 20 notices | The same |
| Notices in `TestSubscribeAtEachGapNoticeGetsTheSurvivorsOfARetentionRule` | 1 | 2, so it failed |
| 3,000 retained messages that take longer than the window, while 2 later ones expire | A notice after their expiry | No notice after their publish |

The last row is a silent loss: a client that has reloaded its state at the notice never learns of those two. It was not
landed. To close that, the omission needs each shard's head at the notice, and must rewind the saved cursors while the
notice is unacknowledged. A rule needs a receipt in the mark. Even then, the mark covers neither a filter with
latest-only topics, nor a cursor of an earlier generation. Each mistake in those conditions hides a gap, whereas the bug
only delays its notice.

## Why each fix is worse

A topic's retained message must precede that topic's surviving messages. So an early notice is followed by the pages, and only then by the oldest survivors, which expire meanwhile. Those need a second notice, which the present order includes in its only one.
Finding the gap first also delays the survivors by a round trip, and so loses some that arrive today. A mark in the page avoids that delay, but only an omission avoids the second notice.

The present order loses the fewest messages, and a client that reloads its state at the notice is correct afterwards.
