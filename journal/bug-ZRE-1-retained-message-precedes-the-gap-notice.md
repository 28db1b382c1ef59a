# ZRE-1: a resumed wildcard gets a retained message before the notice of an earlier gap

- **State:** open
- **Test:** `TestGapNoticePrecedesTheRetainedMessageThatFollowsTheGap` in `internal/gateway/mqtt`
- **Known issue:** An MQTT wildcard that reads its retained messages while it is behind the window gets them before the gap notice, even those that are newer than a missed message. The notice follows unless the client unsubscribes first.

Found by an independent model tester, with `zre1_retained_precedes_gap_notice.py`.

**Cause.** A shard lists a retained message whose live copy has left the stream ([MQTT-8](bug-MQTT-8-omitted-retained.md)). The cursor is held until the shard's last page, and meets the gap only then.

**Not tried**, for lack of time. A second subscription could look for the gap before the first page, as that of [LOG-4](bug-LOG-4-retained-precedes-survivors.md) reads the archives.
