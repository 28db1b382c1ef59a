# LOG-2b: a session near its size limit repeated acknowledged retained messages

- **State:** fixed
- **Test:** `TestFullSessionRepeatsNoRetainedMessage` in `internal/gateway/mqtt`
- **Change:** A filter finishes the retained messages of the shards that it has begun before it starts others, and a session has 64 KiB for that progress beyond its subscriptions' limit.

It followed from the code of [LOG-2](bug-LOG-2-retained-progress-overflows.md), and was reproduced on a simulated node: 1,008 of 1,024 acknowledged messages were repeated.

**Cause.** The shards took turns page by page, so every shard needed a topic's name in the record at once. Subscriptions could leave no room for any.

**Fix.** A shard's next page precedes the first pages of others, so only the shards within the read window need a name. The added 64 KiB come from the part of the record for gap receipts.
[LOG-2c](bug-LOG-2c-progress-of-many-wildcards.md) is what remains.

**Scripts.** `log2_retained_progress_overflows.py` and its control still hold.
