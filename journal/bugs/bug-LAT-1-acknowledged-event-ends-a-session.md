# LAT-1: an acknowledged event ends a session that lacks a location

- **State:** fixed
- **Test:** `TestOnlyAnUnacknowledgedEventEndsASessionThatLacksALocation` in `internal/gateway/mqtt`, `TestLatestScanAfterARestartReportsOnlyAnUnacknowledgedEvent` in `internal/broker`
- **Symptom:** An MQTT session on a wildcard with latest-only and ordinary topics gets a gap, or ends, although it has acknowledged every ordinary message.

A model tester suspected it by reading. It needs no fault: a phone on a slow link disconnects with a location in flight, and stays away until an event that had overtaken that location has expired.

**Cause.** The saved cursor precedes the location, and so the event. The resume's scan found the event expired.

**Fix.** For such a shard, the record also has the cursor of the ordinary topics, and a scan reports no removal before it. A full record drops that cursor with the gap receipts, which can only give the notice again.

| Rejected | Reason |
|---|---|
| Send the held locations before each event | With 60 topics in one shard, an event would wait 2 s at 64 kbit/s |
| Also omit the repeated events | A rule can change between two connections, and the held location would then pass for an acknowledged event |
