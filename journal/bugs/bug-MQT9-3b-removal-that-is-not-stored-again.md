# MQT9-3b: at its share, a session cannot remove a retained message at QoS 0 or 2, or with a counter

- **State:** open
- **Test:** `TestRemovalThatIsNotStoredAgainFollowsUnsavedRefusals` in `internal/gateway/mqtt`
- **Known issue:** At its subject's share, a persistent MQTT session whose updates of a retained topic were refused can have the removal of that message refused too, or dropped at QoS 0. Remove it at QoS 1 without a counter.

What remains of [MQT9-3](bug-MQT9-3-removal-after-unsaved-refusals.md).

The refusals of the updates do not fit the session's record, so a client that has not read them repeats the updates after a break. Such a removal is stored only once, and the repeated update would outlast it. To let it pass would turn a refusal into a stale state without a notice. A fix needs reserved space for a refusal in each record, and was not tried.
