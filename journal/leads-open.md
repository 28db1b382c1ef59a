# Leads that nobody has traced

Independent model testers named these, and had no time for them. None is confirmed as a bug.

| Area | Lead |
|---|---|
| Groups, pauses | The [last record](release-record.md#the-release-candidates) has a needless attempt, a group's pause of 3.9 s, and MQTT pauses of up to 2.8 s, whose likely causes were not reproduced |
| Purge | Its ticket has 3 s where its call has 10 s, so a very slow link may fail it |
| Beyond f | Before `finalize`, with one host isolated, 22 to 33 of 200 publishes after a re-creation ended as unknown |
| Upgrade | Before `finalize`, 28 of 13,283 connections had their will out of order, and one after a DISCONNECT; 8b2de0e had 28 and 12 |
| Pauses | With full brokers and faults, some publishes took up to 30 s |
| Pauses | Phones paused for 2.13 s beside a starved host, in one of nine trials |
| Pauses | MQTT and group clients paused for up to 6.4 s under random faults; probably PAU-8 and K51 |
| Pauses | In later runs with random faults, MQTT sessions paused for up to 3.8 s, and groups whose members join and leave for up to 4.1 s |
| Pauses | With relays, 1 MiB messages under a cap of 2 Mbit/s paused SDK clients for 5.8 s before 85ffcd4f, which moves the children of a slow relay. Not measured since |
| Pauses | In an overload of the CPUs with faults, light MQTT sessions paused for up to 20 s, and SDK subscribers for 2.2 s |
| Pauses | Groups paused for up to 4 s under two faults at f = 2, and for 3.8 s with 1,024 shards, on nearly saturated CPUs |
| Pauses | An HTTP request that arrives just before the last link of an isolated gateway times out may wait 3 s, as a CONNECT did in [PAU-13b](bugs/bug-PAU-13b-connect-before-the-last-link-times-out.md) |
| MQTT | With 8,000 TLS sessions and four faults on three CPUs, deliveries took up to 57 s and 1,099 delayed wills were published. 8b2de0e had 36 s and none, in one run each |
| MQTT | That run reordered 3 publishes of `paho.mqtt.golang`, and that of 8b2de0e 1; probably the library's resending |
| MQTT | One will followed a DISCONNECT while the client's packets were delayed by 2.6 s |
| MQTT | Under repeated faults, wills came up to 45 s late. Each new leader restarts the 10 s of a lost holder, as the [manual](../docs/mqtt.md#wills) says |
| MQTT | By reading, one wildcard makes a client count as heavy on a full gateway below about 200 MiB |
| Pauses | A restarted node serves clients while snapshots arrive faster than it decodes them, which may cause the pauses above 1 s with 9,000 wide filters. `replica/catch_up.go` has no window |
| Saved state | A host whose disk is frozen does not exit until the disk responds. With an fsync of 3 s, a start stalled |
| Saved state | Before `finalize`, a shutdown and one crash stalled resumes of exact topics for 60 s, three times; probably OPE-5, whose fix needs `finalize` |
| MQTT | An isolated gateway dropped one publish before a DISCONNECT in one of three runs, perhaps CLI9-7b. Beside a gateway of 9bf675b9, two were dropped |
| Groups | One collapsed run of [LIM-8](bugs/bug-LIM-8-returning-host-collapses-busy-survivors.md) reported 56 skipped counters. Eleven audited runs found no skip, so its checker probably raced the refusals' callbacks, but that is not proven |
| Groups | In one run with retention rules of 5 s, a valid message became a dead letter; probably GRP9-3 |
| MQTT | By reading, the receipts of failed conditions can grow a session's record to about 56 KB, which each conditional publish rewrites |
| Pauses | At a subject's share of the memory, deliveries took 7 to 29 s around single faults, probably behind that subject's retried publishes |
| Balancer | After a reload without the checker, a silent host's connections were still open after 20 s |
| Upgrade | Before `finalize`, a shard that inherits a group or producer above 4 MiB stays unavailable. The broker's log advises `finalize`, but `status` does not |
| Groups | An SDK group repeated 103 successful calls under a packet loss of 18% and a kill; probably the timeout of a member whose gateway lost packets |
| Groups | 1,500 joins at 95% CPU took 12 s without a fault, and 33 s under faults |
| Groups | In a saturated run with faults, members got attempt 2 without a failure |
| Pauses | With full brokers, a link's cut and then a host's pause delayed delivery by 7.4 s, and 497 publishes later ended as unknown |
| Saved state | By reading, a broker that is left over from a shutdown stays frozen until it exits |

## Scenarios that fail for some seeds

212 scenarios ran 17,490 new seeds at bff15386, and 25,549 with the change of d8f17aae. Each had 1 to 200 seeds per sweep, with medians of 46 and 143.
None lost a message or gave a wrong answer. These failed, and each also does at 098370e4:

| Scenario | Seed | Failed seeds | At 098370e4 | Failure |
|---|---|---|---|---|
| `TestRestartedHostCatchesUpUnderALastingCap` | 6004 | 11 of 60 | 10 of 60 | A topic's publishes fail for over 90 s, the test's bound for K45 |
| `TestHostRestartsOnANetworkThatWasAlwaysDistant` | 6054 | 26 of 1,200 | 16 of 1,200 | A pause just above 2 s at a round trip of 380 ms, which is PAU-5. The difference is within chance, and comes from the first 300 seeds |
| `TestCappedBrokerOnABusyMachine` | 6051 | 8 of 800 | 7 of 800 | A pause of up to 2.4 s, probably PAU-2. The quarantine follows the cap by about 2 s |
| `TestHostHangsAfterAllRoundTripsHaveJumped` | 6005 | 2 of 200 | 1 of 200 | A pause of 2.85 s, above the test's bound of 2.8 s for PAU-5 |
| `TestLeaderIsReplacedIfItsLastLinkIsUnstable/stalled=true` | 263 | 6 of 1,500 | The same seeds | A stall 0.5 s after the load's start passes for an overload, since the usual goodput is still a fraction of the load. The leader is not suspected, and keeps committing over its last link |
| `TestUnavailableShardIsolatesNoNode` | 6053 | 1 of 400 | The same seed | After three brokers hang together, a gateway finds itself isolated and moves its client. Not traced |

They ran again with [held-back followers](held-back-followers.md). All of those seeds but 6054 pass, but any change of the timing selects others, so only the shares count.

| Scenario | Failed seeds |
|---|---|
| `TestRestartedHostCatchesUpUnderALastingCap` | 3 of 20: 6008, 6012 and 6017 |
| `TestHostRestartsOnANetworkThatWasAlwaysDistant` | 4 of 100: 6016, 6035, 6054 and 6056. It was 1 of those 100 before |
| `TestCappedBrokerOnABusyMachine` | 5 of 200, such as 6008 and 6009. It was 6 of those 200 before |
| `TestHostHangsAfterAllRoundTripsHaveJumped` | 1 of 100: 6048 |
| The last two | 0 of 100 each, which is too few to show a change |
| `TestGoodputReturnsAfterAFaultAtAHighLoad` | 1 of 84, with `-first-scenario-seed 74`: 851 of 1,000 publishes/s after one of six hosts at 90% was starved. Not traced |
| `TestRestartedHostCatchesUpWithASmallShareOfACappedNetwork` | 6 of seeds 1 to 32 at 1978922a, and 4 at bd582c56. Not traced |

`TestFilterSweepsUnderFaults` failed 9 of the seeds 20000 to 22999 at 430499dd:

| Seeds | Failure |
|---|---|
| 20376, 21689, 21837 | A filter "missed" a message, but none is lost: with a longer timeout, everything arrives after 4 to 7.5 minutes, and the seeds pass. Their links have a window of 2 KiB. Why the catch-up makes only about one message per second is not traced |
| 20255, 20415, 21695, 22575 | A dead member is not replaced within 3 minutes. In 20255, five new brokers got no replica. All four have a runaway client and brokers of 12 MiB, a limit that is meant for 16 shards, and the test has one. So probably no broker has room. Not traced; 20415 retains only 116 kB of messages |
| 21865, 22618 | A live member has not caught up after 3 minutes. 22618 has the saturated slow links of K29, and still acknowledges its backlog. 21865 lacks 15 of 24 MB. Not traced |

## Traced without a find

| Lead | Result |
|---|---|
| 1,050 stalled readers raised a node to 523 MiB, with a limit of 512 MiB | That is within the documented 10% plus 64 MiB, or 627 MiB, and does not grow with the readers. With a full broker and messages of 200 kB, a node with all roles peaked at 517 MiB for 1,050 stalled readers of a history and 510 for 4,200, at 439 and 479 for Server-Sent Events, and at 446 and 484 for MQTT. A pure gateway peaked at 397 MiB. One run each |
| Beyond f, an HTTP idempotency key got two positions | It is [K9](bugs/bug-K9-state-reverts-beyond-f.md): in 14 crashes of two of three hosts, 91 of 25,604 keys did, all acknowledged at most 19 ms before the crash. 62 more got no acknowledgment |
| Five gap notices in 9.4 million deliveries named messages that a group or a session had received | The record is gone, and three causes fit. [RTY-1](bugs/bug-RTY-1-reread-gives-a-false-gap-notice.md) and [RTY-3](bugs/bug-RTY-3-expired-call-of-a-failed-gateway.md) were fixed after it. An acknowledgment that dies with its gateway is [RTY-3b](bugs/bug-RTY-3b-unreported-success-of-an-expired-message.md), now also shown for a session. No fourth was found: the notices were exact in 200 seeds each of a filter under purges and kills, and of a group under purges, rules and deploys |
| A new checkpoint or group gets further notices after its `no_checkpoint` | By reading, that notice covers only what precedes the start, and a scan then meets the matches that a purge or a rule has removed after it. The reader has not received those, and the manual states it |
| Beyond f, an evicted group | In one run it got `no_checkpoint`, the surviving messages, `lost` and the new ones |
| `WithRetained` skipped messages in a rolling upgrade | It is [SDK-8](bugs/bug-SDK-8-retained-successors.md), whose fix needs `finalize`. 498 subscriptions skipped only on topics that also had other messages, and 120 after `finalize` skipped none |
| Acknowledgments without a position, and a stale latest message, in mixed clusters | The first end at `finalize` (HIST-5). The second showed only beside gateways of 8b2de0e, in four runs |
| Brokers of 8b2de0e take all three ranks that call an unlinked machine | Not reproduced in 40 trials |
| A `group delete` that races a join fails, yet causes gap notices | It did in 6 of 46 races, and no message was missed. The manual says that a failed deletion can be partial |
| WebSocket connections skip the wait of [SES-6b](bugs/bug-SES-6b-late-connect-from-a-syn-cookie.md) | They need none: their age counts from the gateway's answer to the upgrade, which a client awaits. With SYN cookies and no timestamps, no late CONNECT won at any of four points of failure |
| A will waits for its subject's rate | It follows a publish that its client sent before the close, and that one waited for 28 s. That delay is the cost of their order ([PHO-11](bugs/bug-PHO-11-will-waits-for-rate-debt.md)) |
| Under faults, one session had Session Present = 0 after its SUBACKs | Not reproduced: two records of 8 minutes with random faults checked that rule for about 48,000 subscriptions. The manual permits it if the SUBSCRIBE preceded the CONNACK |
| Beyond f, 14 to 19 of 60 resuming MQTT connections were closed, and their wills published | Their CONNECT had waited for its shard, whose time stood still, so the session's last connection might have been the later one. They got no CONNACK, which is a cost of fencing late CONNECTs, and the wills were the previous connections' delayed ones. Clients that connect again have none. Other runs showed [RSM-2](bugs/bug-RSM-2-returning-brokers-isolate-a-gateway.md) |
| A wildcard's retained message is repeated after its successors | In all six traced cases, the previous gateway was killed, paused, cut off or delayed before its final save. At QoS 0, that is [K16](bugs/bug-K16-repeated-deliveries.md) |
| A JWKS whose only key is `null` removes all keys | An invalid key is skipped and an unlisted one is removed, as the manual says; `status` names the cause |
| A slow `WithRetained` consumer lacked its end marker | Not reproduced: all 260 subscriptions got it, after at most 34 s |
| A second gateway's death skips the wait for a running call | Not reproduced in three runs, with the fixes of FSD-3 and FSD-4 |
| `TestMQTTSeedsWithShutdowns` once gave a `lost` notice at seed 7 | Not reproduced: seeds 1 to 1,000 passed at 1fd932e1, and 800 further ones at 604ebde1. The build of that run is unknown |
| After a gateway's kill, MQTT repetitions once arrived out of order | Not reproduced within a topic: 30,152 repetitions to six sessions, with topics and wildcards in both versions, were in order and had the DUP flag through 16 kills on real processes. 451 preceded an earlier message of another topic, which no promise excludes |
| A gateway that moves its clients closes a connection right after a PUBACK, and a prompt DISCONNECT does not cancel the will | The [manual](../docs/mqtt.md#wills) permits it: the gateway's close has ended the connection, and only a handled DISCONNECT cancels a will. The gateway reads on for 5 ms after that PUBACK. In a simulated drain, a DISCONNECT up to 4 ms after it cancelled the will, and from 6 ms on the close came first. On a longer round trip the two cross, as they can at any close |
| After a SUBSCRIBE had raised the QoS, a session ended with an older state | One cause was [LED10-2](bugs/bug-LED10-2-subscribe-after-a-raised-qos.md). With its fix, 6 of 2,800 random sessions still did. In the four that were read, a resume repeated an unacknowledged QoS 1 message and then its QoS 2 successor, as MQTT-4.4.0-1 requires, and the client discarded only the second |
| With host kills, a group's MQTT members handled two messages of a topic out of order | It recurred in 2 of 12 further runs, once each. Both times, the late message had an expiry of 1 s, and its member handled it just as it continued from a pause of 1 to 3 s. So it had probably waited in that member's socket while its topic moved, and the next member had found it expired. That is inferred, not traced in the logs |
| Seed 2041134 of `TestSeeds` is not repaired within 3 minutes | The checker's timeout is too short for this seed: with a longer one, the preferred member leads 213 s after the faults, and all checks pass. Its links carry about 135 kB/s, so the workload's backlog takes 120 s, with six elections near its end ([K29](bugs/bug-K29-leaders-rotate-on-slow-links.md)). The preferred member, a held-back follower, is in sync after 153 s. Its catch-up saturates the link to a new leader, whose quarantine of it then lasts for the [documented](../docs/configuration.md) time, here 60 s. `waitUntilRepaired` counts the backlog's time, which `waitUntilComplete` excludes. The checker is unchanged, so the seed still fails |
| Seed 22186 of `TestGroupsWithMQTTMembersUnderFaults` delivers a message before its predecessor is handled | The checker is wrong. The predecessor's member was killed, and it was stored as a dead letter 0.08 s before its expiry, as the manual says. That gateway's wall clock was 17.5 hours behind, and `wasSavedFromExpiry` takes the time from the letter's `GivenUpUnixMicro`, so it found the letter too early. The checker is unchanged, so the seed still fails |
