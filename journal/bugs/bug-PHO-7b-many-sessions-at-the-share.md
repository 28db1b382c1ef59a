# PHO-7b: a subject at its share cannot always connect to nearly full brokers

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestSubjectWithManySessionsConnectsAboveItsShare` in `internal/gateway/mqtt`
- **Known issue:** Once 75% of a broker's memory is in use, a subject at its share gets no MQTT connection with a will, and none on a shard that has four of its sessions and wills. It can remove retained messages on an open connection, or with the SDK or HTTP.

The rest of [PHO-7](bug-PHO-7-connect-refused-at-the-share.md), reproduced in the simulator. Below 75%, the fix of [XMQ-6](bug-XMQ-6-will-refused-at-the-share.md) admits such connections, unless the will exceeds 1 KiB.

## Why no fix is possible

Some limit must remain. A connection needs its record, which orders the client ID's publishes and lets a later connection close it. A CONNECT does not say that only removals
will follow, so without a limit one subject's sessions could fill the brokers and get everybody refused.
