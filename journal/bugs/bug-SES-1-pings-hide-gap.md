# SES-1: two PINGREQs behind an unanswered publish hid a gap

- **State:** fixed
- **Test:** `TestPacketsBehindAnUnansweredPublishHideNoGap` in `internal/gateway/mqtt`
- **Change:** None beyond MQTT-2: no release had this rule.

Found by an independent model tester. MQTT.js got Session Present = 0, sent a queued publish whose shard had no majority, and pinged twice while it waited. The next CONNACK had Session Present = 1, and its program never subscribed.

**Cause.** [VMQ-7](bug-VMQ-7-session-absent-for-ever.md) took two PINGREQs in a row for the end of a library's offline queue.

**Fix.** The first of them counts only if no PUBLISH or PUBREL awaits its answer.

**Elsewhere.** The same now holds for a DISCONNECT.

**Scripts.** `pings_hide_gap.py` and its control hold.
