# ZRE-1: a resumed wildcard gets a retained message before the notice of an earlier gap

- **State:** documented, and no fault of the server: the notice arrives, and each topic stays in order.
- **Test:** `TestGapNoticeFollowsTheRetainedMessages` in `internal/gateway/mqtt`
- **Behavior:** An MQTT wildcard that reads its retained messages while it is behind the window gets them before the gap notice, even those that are newer than a missed message. The notice follows unless the client unsubscribes first.

It is open as [UNL-21](bug-UNL-21-notice-follows-retained-messages.md). Found by an independent model tester, with `zre1_retained_precedes_gap_notice.py`.

**Cause.** A shard lists a retained message whose live copy has left the stream ([MQTT-8](bug-MQTT-8-omitted-retained.md)). The cursor is held until the shard's last page, and meets the gap only then.

## Failed attempts

A second subscription read from the cursor to a page's newest message, and passed on the notice of a gap before that page. On real processes with 300 topics, the notice then preceded all retained messages, for the window and for a retention rule.

It was undone, because it lost messages of a client that subscribes again at each notice: [GDE-1](bug-GDE-1-endless-notice-under-a-rule.md) and [GDE-2](bug-GDE-2-wildcard-stays-at-the-windows-edge.md).
The order requires the notice, then the pages, and only then the surviving messages. A SUBSCRIBE at the notice starts the pages anew, while the oldest survivors expire and cause the next notice.
