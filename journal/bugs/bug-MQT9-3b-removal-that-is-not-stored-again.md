# MQT9-3b: at its share, a session cannot remove a retained message at QoS 0 or 2, or with a counter

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestRemovalThatIsNotStoredAgainFollowsUnsavedRefusals` in `internal/gateway/mqtt`
- **Known issue:** At its subject's share, a persistent MQTT session whose updates of a retained topic were refused can have the removal of that message refused too, or dropped at QoS 0. Remove it at QoS 1 without a counter.

What remains of [MQT9-3](bug-MQT9-3-removal-after-unsaved-refusals.md).

The refusals of the updates do not fit the session's record, so a client that has not read them repeats the updates after a break. The brokers may accept them by then.

## Attempts

**Let every removal pass.** The bug's test then passes. `TestRepeatedUpdateOutlastsNoStoredRemoval` sends an update and a removal, and repeats them after a break. It fails in all three cases:

| Removal | Stored messages | Effect |
|---|---|---|
| QoS 0 | Removal, update | The order is reversed |
| With a counter | Removal, update | The removal is acknowledged, and the update stays retained |
| QoS 2 | Removal, update, removal | It is stored twice, since its own receipt does not fit either |

That trades a refusal for a wrong answer.

**Reserve receipts in each persistent session.** The refusals take that space first, and the next connection needs every one of them.
With 16 reserved receipts, the bug shows after 100 refused updates. With 128, those 100 fit, and it shows after 200.
A client may have 1,024 unread refusals, so a complete reserve is 55 KiB for each session, which now takes 7 KB in all.

**Not built:** a summary of fixed size, by which the next connection refuses the repetitions on some topics. It would also refuse publishes that no gateway has read, and has no space for the receipts of removals at QoS 2.
