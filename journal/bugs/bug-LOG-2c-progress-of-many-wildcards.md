# LOG-2c: a full session with many wildcards can repeat retained messages

- **State:** open
- **Test:** `TestFullSessionWithManyWildcardsRepeatsNoRetainedMessage` and `TestFullSessionOmitsNoRequestedRetainedQoS0Message` in `internal/gateway/mqtt`
- **Known issue:** An MQTT session that resumes amid its retained messages repeats some if its subscriptions and one topic name per unfinished shard and wildcard exceed 576 KiB. After a repeated SUBSCRIBE, it can then also omit a retained QoS 0 message that it has received live. The test needs 512 KiB of subscriptions, 32 wildcards and names of 1,000 bytes.

The rest of [LOG-2b](bug-LOG-2b-progress-of-a-full-session.md). On a simulated node, 147 of 4,096 acknowledged messages were repeated. With 8 wildcards, none was.

No complete fix fits a session's record. An interrupted shard needs its last name, of up to 1 KiB. Reading one shard at a time would bound that, but a shard can become unavailable
between two pages, and must not delay the others. So every shard can be unfinished, and the names of one wildcard on 1,024 shards then fill a record alone.

**Untried.** That argument excludes only a single record for each session. Nothing was built with several.
