# RTY-3c: a second gateway failure drops a worker's reported successes

- **State:** open
- **Test:** `TestConfirmedLateAcknowledgmentSurvivesASecondGatewayFailure` in `internal/gateway/group`
- **Known issue:** If an SDK worker's next gateway also fails before it has passed the successes that the worker has reported again, those messages and the later ones of their topics can be repeated. One that is removed meanwhile gives a needless gap.

A gateway confirms a late report once the coordinator has stored it, and the SDK then forgets it. The shard's next
heartbeat replaces that report with `encodeDigests`, which is empty once any topic of the shard has had a delivery. So
a digest whose message has not been passed yet exists only in that gateway. That lasts while the gateway reads the
shard again, or while the topic has a running call.

With real processes, 6,000 messages/s on one shard and kills up to 0.3 s apart, 2 of 4 runs of about 18 faults repeated
1,881 and 1,633 messages. Two runs at 200 and 1,000 messages/s repeated none in 55 faults. No message was lost.

| Option, none built | Objection |
|---|---|
| Put the digests and the delivered topics in every heartbeat | [5 MB/s](../group-coordinator.md) for 100,000 busy topics. The list also lacks the deliveries since the last heartbeat, so a digest could end a topic with an older message |
| Do that until the shard's oldest cursor has passed its head | The same for a group with a backlog |
| Confirm a late report only once its messages are passed | A digest does not tell its position, and most name messages that were passed before |
