# ZRE-1: a resumed wildcard got a retained message before the notice of an earlier gap

- **State:** fixed
- **Test:** `TestGapNoticePrecedesTheRetainedMessageThatFollowsTheGap`, `TestGapNoticeBeforeARetainedMessageSkipsNoSurvivingMessage` and `TestGapNoticeOfARetentionRulePrecedesTheRetainedMessage` in `internal/gateway/mqtt`
- **Change:** An MQTT wildcard with positions gets the notice of a gap before the retained messages that follow that gap. It needs no `finalize`.

Found by an independent model tester, with `zre1_retained_precedes_gap_notice.py`.

**Cause.** A shard lists a retained message whose live copy has left the stream ([MQTT-8](bug-MQTT-8-omitted-retained.md)). The cursor is held until the shard's last page, and met the gap only then.

**Fix** (`filterfeed/gap_preview.go`). If the cursor is behind, a second subscription reads from there to the page's newest message, and passes on the notice of a gap.
In the ordinary case it ends at the first message. A gateway or broker at its limit of filters skips that read, and the notice then follows the pages.

**Cost.** Such a shard starts about 50 ms later. One absence can cause two notices: the shards without retained messages have their own, and a gap behind surviving messages, as under a retention rule, is reported again after those.

**Scripts.** The tester's script no longer exists. In a new one with 300 topics on 256 shards, the first notice followed all retained messages before the fix, and preceded all of them after it, for the window and for a rule.
Its control without a gap got no notice.
