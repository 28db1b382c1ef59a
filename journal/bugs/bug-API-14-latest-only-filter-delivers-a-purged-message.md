# API-14: a latest-only filter delivered a purged message

- **State:** fixed
- **Test:** `TestLatestOnlyFilterDropsAPurgedMessageThatWaits` in `internal/testing/sim`

An independent model tester got a message 4 s after its purge. It had waited in the gateway's `latest.Window` for the acknowledgment of its predecessor.

**Cause.** The window holds messages for an unlimited time, and knew no purge.

**Fix.** The brokers' announcement of a purge, which groups use too, now reaches each window of the SDK and of MQTT. It drops the held messages that match and precede the purge.

**Cost.** A purge visits the gateway's filter subscriptions, in batches of 10 ms.
