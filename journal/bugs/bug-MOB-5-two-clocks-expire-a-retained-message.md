# MOB-5: subscribers and conditions disagreed about an expiring retained message

- **State:** fixed
- **Test:** `TestReadsAndConditionsAgreeOnAnExpiryAfterAnOutage` in `internal/gateway/mqtt`

Two independent model testers found it, in MQTT as MOB-5 and in the SDK as API-11. After a shutdown, subscriptions and `ReadRetained` omitted a lease that `GetRetained` returned and that made a condition fail.

**Cause.** The shard expired the message by log time, which omits downtime. The gateways hid it by the cluster's clock, since [REC-6](bug-REC-6-expired-retained.md).

**Fix.** Only the shard decides. A gateway sends a retained message that the shard has returned, in MQTT with an interval of 0 if that has passed by its own clock. One that expires while it waits in a connection's queue is still dropped.

**Failed attempt.** The shard rounded each expiry up to a second, so MQTT subscribers then got a message for up to a second too long, which `TestRetainedMessagePrecedesLiveMessages` showed. From version 7 on, reads and conditions use the exact time, and only the sweep is rounded.

**Cost.** An outage prolongs a retained message for every reader, which undoes REC-6.
