# K6: a valid message can become a dead letter

- **State:** open
- **Test:** `TestValidMessageOutlastsALongOutage` in `internal/gateway/group`
- **Known issue:** If a group's handlers fail on a valid message for two minutes, or five members crash on it, it becomes a dead letter. It is stored, and `hivelane group redeliver` hands it back within the retention window.

From the project's earlier records.

**Why no fix exists within the promises.** W10 requires a dead letter after two minutes for a message that fails everywhere without other traffic, and W8 after five crashes. In an outage of that length, the gateway
receives exactly the same results as for such a message, so any rule treats both alike. Never giving up would break W8 and W10, and one bad message would then hold its shard until the messages behind it
expire, which loses more. A handler that knows of an outage can ask for a delay of up to an hour, and `max_attempts` goes up to 32,767.
