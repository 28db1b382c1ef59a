# RTY-3c: a second gateway failure dropped a worker's reported successes

- **State:** fixed
- **Test:** `TestConfirmedLateAcknowledgmentSurvivesASecondGatewayFailure`, `TestTopicEndsWithItsNewestMessageAfterTwoIncompleteReports`, `TestCompleteReportsGiveNoRepetitionAndNoNoticeUnderRepeatedGatewayFailures`, `TestTopicsEndWithTheirNewestMessagesUnderIncompleteReports` in `internal/gateway/group`
- **Symptom:** If an SDK worker's next gateway also fails before it has passed the successes that the worker has reported again, those messages and the later ones of their topics can be repeated. One that is removed meanwhile gives a needless gap. If the worker also had over 8,192 unstored successes on the shard, a topic can end with a repeat of an older message.

**Cause.** A gateway confirms a late report once the coordinator has stored it, and the SDK then forgets it. The shard's
next heartbeat replaced that report with the owner's digests, which it omitted once any topic of the shard had had a
delivery. So a digest whose message was not passed yet existed only in that gateway. That lasts while the gateway reads
the shard again, or while the topic has a running call.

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

## The fix

`lateDigests` has three invariants, none of which counts failures:

1. **Tokens rise along a topic.** A digest has the fencing token of its call. It passes a message only if no earlier
   message of the topic was delivered or passed under a higher token. This excludes an older last message, whichever
   digests are dropped. It replaces the numbering of reports, under which a later report always won.
2. **Each stored progress has all unread digests,** with the highest token of each of their topics. This excludes the
   repetitions and the notice.
3. **A delivery that may precede a digest's message waits until its topic's token is stored.** The first version lacked
   this, since the next owner would read that message again. But it cannot if both are removed by then, and the digest
   then hid the notice (`TestRemovedMessageAfterARepeatedOneGivesANotice`).

Three additions keep that cheap:

- The SDK reports each digest's topic key. So a heartbeat lists only those topics, and not each busy one.
- A heartbeat has a shard's digests only after they have changed (`KeepsDigests`). After a deploy, all of them can name
  messages that the cursor has passed, and they stay for 15 to 30 s.
- A delivery drops the digests of the positions directly before it, so those need no wait.

| Rejected | Why |
|---|---|
| The second prototype without keys, until the cursor has passed the head | With a backlog, or a topic per trip, the list of delivered topics has no bound |
| Only reports that are a prefix of their topic | The SDK, the gateway and the coordinator each drop successes at a limit. All three would have to know the topics of what they have dropped |
| A delivery invalidates the digest of the topic's next position | A removed message or a redelivery between the two breaks the chain |
| The shard's cursor in each delivery | 12 bytes per delivery, and the released SDK would still need the digests |

The released SDK sends no keys, and reports only its running calls. Its digests are stored as before, and follow the
first and the third invariant. The first also needed [RTY-3d](bug-RTY-3d-late-call-of-a-removed-worker.md).

## Measurements

| Property test, 1,000 seeds each | Failing seeds before | After |
|---|---|---|
| Complete reports, with purges | 150 with repetitions only, 8 with a notice, 1 with an older last message | 0 |
| 30% of the successes are not reported, half of the seeds with purges | 29 with an older last message | 0 |

Its first version waited only 20 ms for a notice, which takes 50 ms, and so counted more failures.

Real processes ran the workload above for 60 s, with 34 to 38 pairs of kills. Three runs before the fix repeated 593, 488
and 1,755 messages, and four after it none; two of those had the final code. Three runs with two workers, pauses,
purges and deploys, one of them with the released SDK, had no loss, no missing notice and no older last message.

The heartbeats were counted in a build that logs their sizes, on three hosts with 1,024 shards, on a busy machine. One
member handles 100,000 topics, and the figures are from its gateway's end to the last message. Each heartbeat is one log entry.

| Case | Before | After |
|---|---|---|
| A backlog of 4 million messages and a kill, three runs: heartbeats/s | 4.6, 4.6, 4.5 | 5.0, 5.2, 4.5 |
| Their KB/s | 98, 94, 89 | 139, 152, 99 |
| The largest, in KB | 163, 142, 159 | 200, 201, 128 |
| Repeated messages; at this rate the SDK can have over 16,384 unconfirmed successes | 46,858, 0, 24,503 | 18,452, 20,545, 0 |
| 20,000 messages/s and a kill, one run: heartbeats/s and KB/s | 4.3 and 208 | 4.9 and 226 |
| The same with a graceful stop | 4.5 and 216 | 4.7 and 217 |

Without a fault, a shard's report grows by one byte. The `backlog` case of `experiments/groups` ran five times each,
alternately, on a quiet machine: 427,000 to 483,000 messages/s before, and 413,000 to 497,000 after. The medians are 463,000 and 447,000.
