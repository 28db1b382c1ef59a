# UNL-20: a deep filter ended a session that had missed nothing

- **State:** fixed
- **Test:** `TestDeepFilterHasExactGaps` in `internal/gateway/mqtt`

An independent model reviewer subscribed with a `+` at the seventh level. The session ended when a message of another topic with the same first levels expired.

**Cause.** A pin's key has only 12 levels, and a `+` only in the first six. The rest counts as `#`.

**Fix.** Such a filter also gets a record on each of its shards, which tracks it by its text, as for a consumer group. That needs no new format.

**Cost.** About 300 B per shard and distinct deep filter, and one log entry each at a renewal. A shard has at most 8,192 such records. Beyond that, on a broker that is short of memory,
and across a `shutdown`, only the pin applies. A session without any pin still gets a gap, as documented.
