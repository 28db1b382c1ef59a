# CLI9-7b: a reconnect can drop a publish before a DISCONNECT if the list of late publishes is not saved

- **State:** open
- **Test:** `TestPublishBeforeADisconnectOutlastsAReconnectInAnOutageOfBothShards` in `internal/gateway/mqtt`
- **Known issue:** An unacknowledged MQTT publish before a normal DISCONNECT can be dropped if its shard is failing, its gateway cannot save the session either (a second failing shard, or full brokers), and the client's next connection publishes on that topic first. Await the PUBACK before the DISCONNECT.

What remains of [CLI9-7](bug-CLI9-7-reconnect-drops-publishes-before-a-disconnect.md). The test runs the case of two shards that the first gateway cannot reach.

The next connection learns of a late publish only from the session's record, and its own publish fences the late one. Without the list, it cannot tell a gateway that still retries from a dead one. To wait after every takeover of a silent gateway would delay each client of a dead gateway for up to 2 minutes, and to drop the fence would reorder the topic. Reserved space for the list would cover full brokers, and was not tried.
