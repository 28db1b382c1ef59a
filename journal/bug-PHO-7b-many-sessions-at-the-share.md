# PHO-7b: a subject with many sessions cannot connect at its share

- **State:** open
- **Test:** `TestSubjectWithManySessionsConnectsAboveItsShare` in `internal/gateway/mqtt`
- **Known issue:** A subject at its share of the brokers' memory gets no further MQTT connection on a shard that has four of its sessions and wills. It can remove retained messages on an open connection, or with the SDK or HTTP.

The rest of [PHO-7](bug-PHO-7-connect-refused-at-the-share.md), reproduced in the simulator.

Some limit must remain. A connection needs its record, which orders the client ID's publishes and lets a later connection close it. A CONNECT does not say that only removals
will follow, so without a limit one subject's sessions could fill the brokers and get everybody refused.
