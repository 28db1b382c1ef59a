# K6: a valid message can become a dead letter, and expire as one

- **State:** fixed
- **Test:** `TestValidMessageOutlastsALongOutage` in `internal/gateway/group`
- **Change:** A dead letter lasts as long as its group. It needs `finalize`.

If one dependency of a handler was down while other messages succeeded, its messages were dead letters after 1.7 s. Those expired with the retention window, after which `group redeliver` printed "redelivered 0 dead letters".

**Cause.** A dead letter was only a message on another topic. The argument below had been taken to show that the loss has no fix, but it forces only the dead letter, and not its expiry.

**Fix.** Shards store dead letters; see [dead-letters](../dead-letters.md).

**Why a valid message can still become one.** The cluster learns about a message only from the results of its deliveries: a success, a failure, a request for a retry, a timeout or the end of a connection.

1. Take a run in which a valid message becomes a dead letter at time T. Every attempt of it before T has failed.
2. Take a second run with the same messages and results up to T, in which that message is invalid, so that its attempts keep failing in the same way for ever.
3. W10 requires a dead letter in the second run: after about 1.5 s and the calls while other messages succeed, and after two minutes without other traffic.
4. Both runs give the cluster the same input up to then, so any rule that keeps W10 makes the dead letter in both.

No further signal separates them:

| Signal | Why it fails |
|---|---|
| The handler asked for a retry | It is the only failure that an MQTT member can report, and the only one after which an SDK member stays. An invalid message gives it too |
| Many shards fail at once | So do invalid messages from one faulty publisher. The group already gives up only one message per two minutes then (W9) |
| The next message of the topic would succeed | Trying it breaks the order of W1 |
| The members were killed | A gateway sees only the end of a connection |

An automatic redelivery after the outage would break the order of W1 too, and W11 says that the group never gets its dead letter. Never giving up would let one bad message hold its shard until the messages behind it expire, which loses more.
A handler that knows of an outage can ask for a delay of up to an hour, and `max_attempts` goes up to 32,767.
