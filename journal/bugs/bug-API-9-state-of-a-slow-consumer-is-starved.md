# API-9: live messages starved the retained state of a slow latest-only consumer

- **State:** fixed
- **Test:** `TestLatestOnlyStateHasCurrentValuesAndNoLiveMessageBeforeTheMarker` in `client`

An independent model tester followed 20,000 busy locations with `WithRetained` and `WithLatestOnly`. A state of 20 s took 111 s. `ReadRetained` had the same cause.

**Cause.** A shard whose pages were done delivered every live message, in competition with the other shards' pages. A page also left each changed value to the stream.

**Fix.** These two readers ask for current values: no page omits anything, and no live message precedes the marker. The SDK remembers the positions in the pages until a shard's cursor has passed them, and so drops what the stream repeats.
A read that has met a gateway of the previous release keeps the earlier method, since only live messages complete that gateway's pages.

**Cost.** A flag in the welcome, a rebuilt program, and one map entry per topic in the SDK during the read. An unavailable shard now also delays the live messages of such a subscription.
