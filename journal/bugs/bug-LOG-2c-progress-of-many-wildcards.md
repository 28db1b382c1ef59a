# LOG-2c: a full session with many wildcards can repeat retained messages

- **State:** fixed
- **Test:** `TestFullSessionWithManyWildcardsRepeatsNoRetainedMessage`, `TestFullSessionOmitsNoRequestedRetainedQoS0Message` in `internal/gateway/mqtt`
- **Symptom:** An MQTT session that resumes amid its retained messages repeats some if its subscriptions and one topic name per unfinished shard and wildcard exceed 576 KiB. After a repeated SUBSCRIBE, it can then also omit a retained QoS 0 message that it has received live. The test needs 512 KiB of subscriptions, 32 wildcards and names of 1,000 bytes.

The rest of [LOG-2b](bug-LOG-2b-progress-of-a-full-session.md). On a simulated node, 147 of 4,096 acknowledged messages were repeated. With 8 wildcards, none was.

No complete fix fits a session's record. An interrupted shard needs its last name, of up to 1 KiB. Reading one shard at a time would bound that, but a shard can become unavailable
between two pages, and must not delay the others. So every shard can be unfinished, and the names of one wildcard on 1,024 shards then fill a record alone.

**Untried.** That argument excludes only a single record for each session. Nothing was built with several.

## Fix

An interrupted shard needs its last name only if it lists by name. After `finalize` it lists by hash, and the session reserves 12 bytes per shard: see [retained-messages](../retained-messages.md#the-progress-of-a-session).
The omitted QoS 0 messages may now use the whole record. If they do not fit, the arrivals are dropped with them, which repeats messages and omits none.
