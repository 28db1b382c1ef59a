# Delivery and failures in consumer groups

## Problem

Groups at 4feb343 were designed and measured with a fast handler that never fails. Independent checks with other handlers found losses and stalls. The leases and commits
held in all of them, so only the path from the feed to the acknowledgment was replaced.

The figures are from real processes on one machine of 32 cores, under a load average of 20 to 100 from other work. "Before" is from those checks, and "after" is one run unless stated.
All changes landed together; each row is the case that exercises one of them.

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| 8 workers, database down for 30 s | Five failures sufficed, without a delay | Backoff and evidence | 9 dead letters | 0 |
| 400 clients that each handle one message and disconnect | A DISCONNECT counted as a failure | It only delays one shard | 4 dead letters | 0 |
| Gateways restart under a 3 s handler | The SDK closed at the GoAway | The GoAway follows the handover | 7 of 12 repeated, 3 overlapped | 0 and 0 |
| One of two members accepts 500 bytes | A dropped message counted as handled | The shard is offered to the next member | 49 and 54 of 100 lost | 0 |
| The failing message's publisher is at its quota | It was charged, and the whole member waited | The member is charged; one shard waits | 0 of 20 others handled | 20 |
| A batch command of 20 to 400 ms | A window sized by delay took the handler's time for queueing | The member grants credit | 5% to 11% of a checkpoint's rate | 90% to 114% in 15 pairs of runs |
| A worker with a 100 ms batch is killed | Each message was repeated alone, in one queue | The range is repeated whole; a queue per shard | Another topic waited 28.8 s | 0.11 s |
| An MQTT worker slows to 50 ms, and another joins | The window kept its size while idle | Credit is the last 100 ms of acknowledgments | 29.7 s | 0.45 s, of which 8 deliveries in flight take 0.4 s |

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Whose success is evidence? | That of the member that then fails, ordered by its sequence numbers | The group's: across gateways it needs a clock or another replicated record, and a broken worker would gain evidence from the healthy ones |
| How does a second worker get a message? | The holder names it in the lease record, and it borrows the shard | Counting distinct workers, since a restarted process has a new identity. Suspending the whole member, since each bad message would then move all its shards |
| How is "one per two minutes" enforced? | A record that can be created only while absent, and expires by log time | Timestamps, which depend on wall clocks |
| How many serial retries are in flight? | One, plus one for each eight successes | Always one: 20,000 retries at 200 ms take over an hour after an outage. Bisection: 11 more crashes for 2,048 messages |
| How does an MQTT member ask for a retry? | A publish to `$hivelane/retry` | A PUBACK's reason code: MQTT 5 then requires the message to be discarded, and 3.1.1 has none |
| What does a handover wait for? | The running calls; the SDK returns the rest on a recall | All deliveries in flight: eight calls of 3 s exceed the shutdown timeout. |
| And for an MQTT member, which cannot return any? | Its credit is 8 s of its measured calls, and starts at 4. Under a 3 s Paho handler a drain took 11.6 s, with no repeat or overlap in 40 messages | A longer shutdown timeout, since Kubernetes kills a pod after 30 s by default. A start at 1, since one slow call would stop a concurrent worker |
| How does an MQTT retry keep the order? | One delivery per shard, for the first 100 and after any publish to `$hivelane/retry`, which may be empty | Always one: an existing worker with one topic and a round trip of 50 ms would fall to 20 messages/s. Refusing a retry that was not announced: the client still runs what it has received |

## What failed

- **A crashing worker never had evidence** if it restarted more slowly than the backoff, because the retry was its first delivery. A new member now gets no serial retry for 200 ms,
  and a message that has failed in isolation takes the last turn.
- **Offering every second attempt to a random member** sent messages from healthy workers to the broken one. In the simulator, delays reached 7.2 s. A member whose last call
  succeeded now keeps the attempt, and the longest delay in 60 runs was below 0.4 s.
- **"Another message succeeded since the first failure" is unsound for repeated outages.** `verify` fails all handlers for 2.5 s of every 8 s. With bandwidth caps, retries
  outlasted the recovery, and a run of 200 s had 283 violations. Failures on eight shards without a success now cancel the evidence, and the same seed had none.
  The price is that more than eight bad messages at once need later successes, or two minutes each.
- **Evidence carried over from one cause to the next.** One run of `verify --hosts 3 --cores 2 --seed 942767730` had a needless dead letter, which a second run did not repeat.
  A trace of that run showed messages that had four failures from an outage, and then got evidence from a killed worker. Unit tests gave a dead letter for both orders: an outage and then a kill,
  and two kills and then an outage. A change between crashes and returned failures now restarts the evidence, and a message no longer inherits it from crashes with its predecessor.
  In a simulation with outages and about four kills per second among three workers, 25 of 40 seeds gave up a valid message before, and 5 after.
  In those five, workers were killed at three or more consecutive attempts of the message, the last of them alone. [A later rule](#three-kills-00d1421) needs five.
- **Retries stayed serial after an outage,** for 5 s with a batch handler, and their successes were evidence in the next outage. The success of a message that had failed in
  isolation shows that the cause was temporary, so it now ends its shard's isolation.
- **The true failure count in the old field** let a gateway of the previous release turn an outage's messages into dead letters during an upgrade. That field now holds at most 1.
- **A queue per shard halved the rate of an empty handler:** 500,000 messages took 1.03 to 1.24 s instead of 0.54 to 0.63 s. The profile showed allocation and garbage collection.
  With reused buffers and turns of up to 1/32 of the credit they take 0.48 to 0.58 s, against 0.33 to 0.55 s for 4feb343 in the same run; with four workers, 0.29 to 0.43 s
  against 0.32 to 0.43 s. The gain of the buffers alone was not measurable in the noise.

## The remaining faults

Four faults of the design above were then removed. "Before" is 37a9552, and the runs had a load average of 40 to 90 from other work.

### The dead letter of a long topic (8fcedd8)

It went to `dead-letter/NAME`, which every team with that group name reads.

| Option | Verdict |
|---|---|
| Keep as much of the topic as fits | A permission such as `dead-letter/NAME/+/team-1` then misses it, and the shortened name can match another team's |
| Exempt the prefix from the limit (chosen) | `dead-letter/NAME/FILTER` matches exactly if FILTER matches the message. Brokers already did so for redeliveries. |
| Also use the new topic before finalization | Readers of 4feb343 would miss dead letters, and its gateways use the shared topic anyway |

`group redeliver` also believed the last `dead-letter-topic` header, and 4feb343 keeps a publisher's own after the real one. It now ignores those after `dead-letter-attempts`.

### An MQTT retry's order (bd4b22d)

A worker that had not announced its retries ran later messages before its first one. Refusing that retry would not help, since the client already has them.
So the default is now one delivery per shard, and a connection can give up retries for more. That replaces the announcement and the rule for the first 100 messages.
Messages per second of one Paho Python worker with an empty handler, on loopback:

| Design | Runs | One topic | One topic, with a QoS 0 reply | 1,000 topics |
|---|---|---|---|---|
| Before | 3 | 22,000 to 24,000 | 450 to 660 | 22,600 to 23,900 |
| One per shard | 1 | 9,650 | 22 | 17,400 |
| Also `TCP_QUICKACK` after each read | 3 | 7,400 to 9,000 | 3,300 to 5,000 | 18,400 to 25,100 |
| The same, with retries off | 3 | 20,800 to 25,100 | | |

Paho leaves Nagle's algorithm on, so its PUBACK waited 40 ms behind the reply. The third row is the product. Over a real network, one topic gets a message per round trip.

### A drain under a handler that slows (bd4b22d)

A fast MQTT worker has up to 2,048 deliveries in its socket. No credit above 1 bounds their time, and 1 would limit the whole member to a message per round trip.
So the gateway resets the connection a second before its timeout, and stores a delay in each unfinished lease. The client's next write fails, which discards the rest.
The PUBACK of the running call has no connection left, so that call repeats. One run each, with a handler that went from empty to 3 s just before SIGTERM:

| Client | Exit, before and after | Repeated calls | Calls that ended after their topic had moved | 99% of the topics continued after |
|---|---|---|---|---|
| Paho Python 1.6.1 | 20.1 and 19.1 s | 2 and 1 | 1 and 0 | 23.3 and 25.1 s |
| MQTT.js 5.18.1 | 20.1 and 19.1 s | 3 and 1 | 2 and 0 | 22.9 and 25.1 s |

The running call's shard continued after 49 s. Giving every unfinished shard that wait was rejected, since a serial worker has only queued their messages.

### Three kills (00d1421)

The five failures could be two of an outage and three kills. Crashes and returned failures now have separate counts, a message inherits only the failures that included it,
and an offer counts only once the borrower has failed. What remains is five crashes of members that had the message, the last with no other. A poison message
gives the gateway the same events, so any rule that spares the one never gives up the other.

- Requiring five failures that are each alone would take seven attempts, where 4feb343 documents five.
- Restarting both counts after an outage was dropped by reasoning: dozens of bad messages look like repeated outages, and would rarely reach five. Only the crashes restart.

## The resulting rules for attempts and credit

After one failure, the messages are repeated together. After a second, a member gets them one at a time, beside its other topics' messages, and one more
at a time for every eight that succeed. If one succeeds that had failed alone, the rest of its topic follow together.
Every second attempt goes to another member, which borrows the shard for it. A message becomes a **dead letter**, and its topic continues, once all of these hold:

- Handlers have returned five failures for it, or five members have **crashed** while they had it: their process died, their connection broke or they timed out. The two counts do not add up.
- The last time it was alone: in the call that failed, or in the whole member that crashed.
- It has also failed on a second member, if there is one.
- A member has failed on it after succeeding with another message since it first failed in isolation or alone. That starts again when crashes and returned failures alternate,
  up to three times. Failures of one member on eight topics, without a success between them, cancel that; a member with fewer shards needs as many as it has, but two.
  Without such evidence, it must have failed for two minutes, and the group gives up at most one such message per two minutes.

- Any other member starts with 4 messages in flight. It then has what it handles in 8 s, from 1 to 8, or as many as it acknowledged in the last 100 ms plus a round trip,
  up to 2,048 or its Receive Maximum. A handover waits for them. A Receive Maximum of 1 limits that wait to one call, even if fast calls suddenly become slow.
- A connection's shared subscriptions take turns at its Receive Maximum, with each other and with its other subscriptions. Time that the worker spends on their earlier deliveries does not count toward the timeout.
