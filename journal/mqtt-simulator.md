# MQTT in the simulator

## Problem

MQTT had 163 of the 517 recorded bugs. They were found one at a time, on real processes, and many came from the fix of another. The one seeded test of
`internal/gateway/mqtt` had no will, retained message, gap or broker crash. A rewrite of the session code had nothing to check it.

## Design

| Question | Choice | Rejected, by argument |
|---|---|---|
| What does the model read? | The clients' packets, an SDK subscriber's view of each topic, and the times of the faults | Session records or the brokers' logs. They are exact, and the model would change with each format. |
| When does it judge? | After the run, repeatedly until nothing is outstanding | During the run. A delivery can precede the observer's copy, so each rule would need a pending state. |
| How does it treat what a client cannot see? | By bounds, such as the earliest and the latest end of a connection | A search for one valid order of the server's steps, which grows with each broken handshake |
| Which codec do the clients use? | Eclipse Paho's, for both versions | The server's, which would share its faults |

The manual suspends some promises during faults, so each fault has a scope: a drain, brokers, one gateway or all, or a loss beyond f. A will after a
DISCONNECT, for example, is a violation while only brokers fail. A QoS 0 message is owed as strictly as any other: the clients also record the packets
that reached their host after they had given a connection up, and only those may be missing.

The observer keeps its topics' epochs alive, which would hide a missing pin. So the clients also subscribe to topics that nobody observes or publishes to.

## Recorded bugs that it finds

Each mutation undoes one fix by hand, in today's code of 07056f9b, and so only resembles the code that had the bug. The seeds ran from 1 to at most 3,000, all of which pass without
a mutation. **20 of 35 mutations were found,** 16 of them within the default 600 seeds.

| Bugs | Mutation | First failing seed | Rule |
|---|---|---|---|
| K5, MQTT-9 | A resume without a final save skips the QoS 0 messages before it | 1 | `delivered` |
| REC-7 | Publishes with and without a counter do not wait for each other | 1 | `publish-order` |
| SES-14 | A save omits the QoS 0 deliveries that wait behind one at QoS 2 | 1 | `delivered` |
| HIST-5, R5 | The PUBREC of a repetition has no position | 5 | `stored` |
| MQTT-4, HIST-4 | A CONNECT ignores the age of the session's last connection | 5 | `publish-order` |
| PHO-2 | A repeated wildcard SUBSCRIBE withholds no queued message | 5 | `retained-sent` |
| PHO-6 | A will, and a publish of a client with positions, have no origin for No Local | 10 | `subscribed` |
| K1 | Session Present = 0 is never repeated | 39 | `delivered` |
| MQTT-1 | A receipt matches by its packet identifier alone | 65 | `stored` |
| MQTT-2 | Any packet confirms a session, also one from before the CONNACK | 66 | `session-ended` |
| CLI-1, REC-2 | A session's record ends with its expiry, whatever its will. That also undoes the older minimum of 15 s. | 86 | `publish-order` |
| MQTT-6, HIST-1 | A repeated QoS 2 publish does not wait for its topic, nor the topic for it | 91 | `publish-order` |
| SES-2 | A publish with a counter has no fence of its connection | 190 | `publish-order` |
| SES-7, LOG-3, VSE-2 | A close does not search for an unread DISCONNECT | 427 | `session-ended` |
| MQTT-10 | A will does not fence its connection's publishes | 517 | `publish-order` |
| VSE-4, WMQ-1 | A topic's retained message is queued behind its later messages | 575 | `retained-sent` |
| MQTT-5 | A broken handshake cancels its own will although it has cancelled the earlier one | 646 | `will-published` |
| MQTT-8 | A subscription forgets that it has omitted the retained message | 926 | `retained-sent` |
| MQTT-3 | An ended session is not saved until its close | 2087 | `delivered-once` |
| RCD-5, XMQ-3 | A resumed retained message has no DUP flag | 2185 | `repetition` |

These were missed: VMQ-4, RCD-1, R4, SES-10, SES-8 and RCD-4 in 3,000 seeds, and the others in 1,200. The reasons were not traced.

| Bugs | Mutation |
|---|---|
| VMQ-4 | A publish with a counter does not check the will |
| MQTT-11 | A connection does not keep the record for its predecessor's lease |
| RCD-1 | A DISCONNECT cancels the will although the close has dropped the last publish to its topic |
| R4, REC-8 | A DISCONNECT is not saved while the will's cancellation waits |
| SES-10, SES-13 | The save of a DISCONNECT is not repeated after an outage |
| REC-4 | A will's cancellation is not repeated after a long outage |
| SES-8, LOG-1 | A live message does not end a shard's retained progress |
| RCD-4 | A resume repeats the retained QoS 0 messages that have arrived |
| YMQ-6 | A session does not save that a requested retained message is missing |
| RSM-1 | A removed subscription's QoS 2 deliveries keep their keys |
| DLV-1 | A drain does not wait for QoS 0 deliveries |
| MQTT-7 | An expired QoS 2 delivery is not released at once |
| YMQ-8 | A closed handshake does not discard its will |
| REC-9 | A lost record counts as a takeover |
| RCD-5b, XMQ-4 | A final save is not repeated after an outage |

The model cannot find REC-9, since it permits any close around a loss beyond f. The clients cannot reach RSM-3, which needs two unanswered requests for one filter,
nor any bug of tokens, quotas, memory, TLS or shared subscriptions. So the tests of `internal/gateway/mqtt` are still needed.

A first workload drew every action and most faults in each seed, and missed MQTT-8, SES-2 and VSE-4 in 600 seeds. Each seed now draws a few kinds of each, aims faults just before
a client's action, and mixes topics with wildcards. That found SES-2 and VSE-4 within 600 seeds, and RCD-5 only later than the first, which found it at seed 185.

## Delays

The model first checked only that a message arrives in the end, or before a connection that has been idle for 2 s ends. Each packet of a client resumes its deliveries, so a PINGREQ hid a missing wake-up.
The rule `delivery-delay` allows a connection without faults and without unacknowledged deliveries about 0.4 s for its next one.

| Removed wake-up | Failing seeds of 150, all by this rule |
|---|---|
| A topic's message does not end the topics' turn | 14 |
| The end of that turn resumes nothing | 3 |
| A queued gap notice resumes nothing | 2 |
| The end of a retained message's read resumes nothing | 0 |

It is suspended while any shard is unavailable, and says nothing of one subscription's share. So it misses a bug that a test on real processes found: a topic that waited for its retained message
on an unavailable shard stopped the connection's other topics (`TestUnreadRetainedMessageDelaysNoOtherTopic`).

## Coverage of `internal/gateway/mqtt`

| Statements, at 07056f9b | `TestSessionsSurviveFaults`, 60 seeds | `TestMQTTSeeds`, 600 seeds |
|---|---|---|
| The package | 55.5% | 78.4% |
| `will.go` | 7.8% | 85.9% |
| `retained.go` | 25.5% | 93.6% |
| `pending_gap.go` | 5.9% | 94.1% |
| `session_loss.go` | 20.0% | 69.2% |
| `takeover.go` | 83.9% | 96.0% |

The package's own tests together reach 95.8%, and 96.6% with the seeds. The gain is in the interleavings, not in the statements.

## Runs

| Commit | Seeds | Faults | Violations |
|---|---|---|---|
| 07056f9b | 1 to 20,000 | 292,312 | 4: the last two bugs below, and two errors of the model or its clients |
| 40e212d7, with those fixed | 20,001 to 40,000 | 285,858 | 1, an error of the model |

Each of those five seeds passes with its fix. A seed takes about 0.17 s of CPU time. A change of any frame's size changes the run of every seed.

| At 2658ce92 | Seeds | Faults | Failing seeds |
|---|---|---|---|
| `TestMQTTSeeds` | 3,000 from 200,001, 4,500 from 300,001, 3,000 from 400,001 | 149,262 | 303737 |
| `TestMQTTSeedsWithShardKeys` | A third of each range, 3,500 | 50,250 | None |
| `TestMQTTSeedsWithShutdowns` | A tenth of each range, 1,050 | 14,019 | 300294, 400247 |

All three failed at that commit, and have since been fixed in the product.

| Seed | Violation | Cause |
|---|---|---|
| 300294 | A `lost` gap skips 7 archived messages, although no broker has failed | The product. A gateway's own isolation of 88 s counts toward `reader.UnreachableTimeout` for every holder of an archive, so the answer on the first link to return ends the round. Now the outage of a broker that has returned does not count against the others. Restarting the timeouts only after an outage of a minute was rejected, since it misses one of 59 s. |
| 303737 | A repetition lacks the DUP flag after clock steps | The resume precedes `finalize`, which the first fix of [SIM-3](bugs/bug-SIM-3-repetition-without-dup.md) needed. |
| 400247 | A message is dropped as expired, and arrives on the next connection | It precedes a shutdown, so each gateway's wall clock decided its expiry, and the second one's had stepped. All now use [the same clock](cluster-time.md#the-other-uses-of-two-wall-clocks). |

At d38d37e0, 20,000 seeds from 500,001 had 290,239 faults. Two failed, 505477 and 507493, each by a repetition without the DUP flag.
Both step wall clocks in a cluster that starts unfinalized, as 303737 does, and pass with its fix.

## New bugs

| Bug | Frequency | Outcome |
|---|---|---|
| A gateway whose wall clock was ahead took a QoS 2 repetition for an old one, and stored it again | 1 in 2,000 seeds | Fixed by the [cluster's time](cluster-time.md) |
| A PUBCOMP followed the server's DISCONNECT | 1 in 2,000 | Fixed |
| A repetition lacks the DUP flag under clock skew | 1 in 1,500 | Fixed: [SIM-3](bugs/bug-SIM-3-repetition-without-dup.md) |
| A DISCONNECT's expiry of 0 was saved only after a publish that waited for its shard, so a takeover resumed the session | 1 in 20,000 | Fixed |
| Each handshake waited 3 s anew for a dead broker's clock, so a client with a timeout of 1 s could not connect | 1 in 20,000 | Fixed |

## Wrong guesses

Most early violations were the model's or the simulator's.

- `simnet` closed a paused connection once its client had closed and an answer was queued. That dropped unread DISCONNECT packets, which the event loop reads.
- An abandoned socket sent PINGREQs without having read its CONNACK, and so confirmed a session that its client knew nothing of.
- A client with positions gets QoS 0 messages again behind an unacknowledged one, also with the RETAIN flag. A rule against that found SES-8, and failed without a mutation too.
- A will may follow a DISCONNECT if its gateway fails at any time before the cancellation is stored, not only around that packet.
- Two connections within 50 ms have no order ([VMQ-2](bugs/bug-VMQ-2-closed-connect-dropped.md)), so the clients dial at most every 100 ms. That case is not tested.
- The observer's view is not complete. In seed 373 it was cut off for longer than the window, with no loss of a shard as first guessed, and saw only the last copy of a
  repeated publish. The model took the earlier copies for that one. It now fills the observer's gaps from the positions in deliveries and acknowledgments, which
  also fixed the seeds 377 and 595 with shard keys at 89f7e3db. A copy whose position no client has seen is still unknown, and could cause such a false violation.
- After a lost SUBACK with Retain Handling 1, a later retained message may be owed only live (seed 1435). A first correction then required neither copy. The model
  now requires one of them, or a gap notice that covers the live one; it had forgotten the notices of earlier connections.

## Seed 872

At b6654131 it failed with "Session Present is 1 after a DISCONNECT with an expiry of 0". The model was wrong: that session had ended, and the flag stood for a new one.

| Time | Event |
|---|---|
| 2.5817 s | A DISCONNECT with an expiry of 0 ends the session |
| 2.6729 s | The next connection sends its CONNECT and two SUBSCRIBEs at once |
| 2.6831 s | It sends five publishes, still without a CONNACK |
| 2.6839 s | Session Present = 0 reaches its host, and it resets the connection without reading. The gateway has handled the first PUBLISH after TCP's acknowledgment of that CONNACK |
| 2.7839 s | The third connection gets Session Present = 1, and only messages that follow the second one's SUBSCRIBEs |

MQTT-3.2.2-3 requires that 1, since the second connection was accepted and its session exists. The [manual](../docs/mqtt.md#when-a-session-ends) repeats the 0 only until
a client has subscribed and has sent any packet after a CONNACK, and says that the gateway cannot tell whether that was read. This is [K1b](bugs/bug-K1b-subscribe-with-an-unread-connack.md).
The model had assumed that no packet of a broken handshake could confirm a session after an ended one. `simnet` acknowledges at once, so it has the case more often than TCP,
where the acknowledgment must overtake the PUBLISH, or the gateway or the client must read late.

The model now accepts the new session only if an unread Session Present = 0 reached the client's host, that connection has a SUBSCRIBE, and a packet that was sent after the CONNECT's
instant can have arrived after that CONNACK. It then also checks that the 0 was permitted, that the old subscriptions deliver nothing, and that the new session expires.
