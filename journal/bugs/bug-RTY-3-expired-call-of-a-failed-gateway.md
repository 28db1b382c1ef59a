# RTY-3: a message that expires during its call gives a needless notice after its gateway's failure

- **State:** fixed
- **Test:** `TestLateAcknowledgmentOfAnExpiredMessageGivesNoNotice` and `TestLateAcknowledgmentOfALongCallDecidesTheNotice` in `internal/gateway/group`, `TestGroupGetsExactNoticesForLongCallsOfFailedGateways` in `internal/testing/sim`
- **Symptom:** The group gets an `expired` notice, although the worker has survived and has reported its success to the next gateway.

A success that no gateway hears of is [RTY-3b](bug-RTY-3b-unreported-success-of-an-expired-message.md).

**Cause.** The stored cursor precedes the message. The worker's late acknowledgment names it by a digest, which the next owner could match only with a message that it read.
The broker said only that a match had expired. So the next owner had the same inputs as if a further message had expired undelivered, which needs the notice
(`TestLateAcknowledgmentHidesNoOtherExpiredMessage`).

| Option | Verdict |
|---|---|
| Heartbeats store the digests and the end of each running call | Not built. It needs a blocked topic in the report for each call, and misses a call that no heartbeat has listed |
| Each delivery carries its range of the shard, and the worker returns it | Not built. It adds bytes to each delivery, and a client's cursor would move the group's |
| The scan names the last removed message of each topic (chosen) | The broker decides what is missing, and a digest can only excuse the message that it names. Whatever the broker cannot list gives the notice |

**Fix.** A group's scan result lists up to 64 such messages, or none. A topic needs no notice if its listed message has a late digest, since a worker starts a message only after the topic's earlier ones.
The first form of that idea had three flaws:

- **A shard forgets a topic** soon after its last message has expired. Each replica now keeps the last forgotten ones in 4 KiB, and the offset from which that list is complete. It is local, so it changes no snapshot.
- **The feed finds the gap while the call still runs.** A notice that waited would stop the shard's other topics, until they expired too. So the feed leaves the gap to the rereads of the named topics, which already wait for the call.
- **A notice also stands for removed messages after its range.** The list is therefore given only if all of them precede the result's first message.

The simulator then still found needless notices in 6 of 30 seeds, for calls that ended just before or after the gateway's failure. Their ordinary acknowledgment was lost.
The SDK now keeps the successful calls of at least 1 s for 3 s, and reports them again after a reconnect. That also saves their repetition (`TestSlowCallThatEndsAtItsGatewaysFailureIsNotRepeated`).
Faster calls are left out, since each report costs the coordinator a result, and holds its topics meanwhile.

1,000 seeds pass. Without the list, 29 of 40 fail. If any late digest excuses a listed message, 22 of 40 do.
