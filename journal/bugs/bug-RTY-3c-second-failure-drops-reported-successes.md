# RTY-3c: a second gateway failure drops a worker's reported successes

- **State:** open
- **Test:** `TestConfirmedLateAcknowledgmentSurvivesASecondGatewayFailure`, `TestTopicEndsWithItsNewestMessageAfterTwoIncompleteReports` in `internal/gateway/group`
- **Known issue:** If an SDK worker's next gateway also fails before it has passed the successes that the worker has reported again, those messages and the later ones of their topics can be repeated. One that is removed meanwhile gives a needless gap. If the worker also had over 8,192 unstored successes on the shard, a topic can end with a repeat of an older message.

A gateway confirms a late report once the coordinator has stored it, and the SDK then forgets it. The shard's next
heartbeat replaces that report with `encodeDigests`, which is empty once any topic of the shard has had a delivery. So
a digest whose message has not been passed yet exists only in that gateway. That lasts while the gateway reads the
shard again, or while the topic has a running call.

With real processes, 6,000 messages/s on one shard and kills up to 0.3 s apart, 2 of 4 runs of about 18 faults repeated
1,881 and 1,633 messages. Two runs at 200 and 1,000 messages/s repeated none in 55 faults. No message was lost.

| Option | Objection |
|---|---|
| Put the digests and the delivered topics in every heartbeat | [5 MB/s](../group-coordinator.md) for 100,000 busy topics. The list also lacks the deliveries since the last heartbeat, so a digest could end a topic with an older message |
| Do that until the shard's oldest cursor has passed its head | The same for a group with a backlog |
| Confirm a late report only once its messages are passed | A digest does not tell its position, and most name messages that were passed before |

## Two prototypes

Neither is merged. The results come from the package's harness, one run each, with the SDK's reports written by hand.
Both prototypes pass 100 seeds of `TestGroupGetsExactNoticesForShortCallsOfFailedGateways`, and so does the unfixed code.

**No confirmation while a shard has digests** does not fix the bug. The second gateway passes `a`, delivers the topic's
next message `b`, and fails before its next heartbeat. `keepUnstoredSuccesses` takes the later token of `b` as proof that
`a` is stored, and drops it, so the third gateway delivers both again. The prototype also delays a confirmation by 15 s,
since most digests stay until `scheduleDigestCheck`. The code shows three more faults, which were not run:

- Confirmations are cumulative, so ordinary successes wait too. Above 8,192 on a shard, the next gateway drops the whole report.
- `dropOvertakenSuccesses` keeps only a topic's first success, which would then be one that is already stored.
- If another member owns the shard, the worker's gateway does not know when the digests are passed.

**Digests and delivered topics in every heartbeat** repeats nothing in that case or in this bug's test. But it confirms the
objection about order. The first report has `b` without the earlier `a`. The second gateway sends both again and fails
before its next heartbeat, and the worker reports only `a`. The third passes both, so the topic ends with `a`.
The unfixed code does that too if no heartbeat has followed a delivery on the shard. By the code, such a first report
needs more successes than the SDK or a shard keeps.

**Left to try:** the second prototype, with two changes. A message that is passed by a digest from after the grant must
invalidate the grant's digests for its topic, as a delivery does. Heartbeats carry the digests only until the shard's
oldest cursor has passed its head at the report. Their size then needs a measurement with a backlog and 100,000 busy topics.
