# Retries that kept a large cluster from recovering

[The run at full size](where-the-time-goes.md#real-phones-at-full-size) had 720 TLS nodes. Its logs show two separate loops. Their fixes were not enough: [later runs](#the-runs-on-a-fleet) found five more causes of [SAT-2](bugs/bug-SAT-2-link-handshakes-have-no-admission.md).

## The catalog answered only callers that had left

The peer port performed every TLS handshake at once, while reading and answering a request waited three times for the catalog's time slice. So the intake outran the answers, and 19,700 requests queued on the first founder.
Callers left after 1 s and dialed again within another second. A session's probe that took over 200 ms also asked eight relays, each of which dialed the leader too.

| Change | Reason |
|---|---|
| A request needs one of 4 to 32 slots, from its ClientHello until it has been read. It waits for at most 150 ms, and is otherwise refused with five plain bytes | A refusal costs no cryptography. The dialer names the service by ALPN, which the previous release ignores |
| A caller that has left by its turn gets no handshake | |
| After a refusal, a node backs off with jitter: a broker up to 2 s, and a gateway up to 16 s. Before its first session, so it does after a timeout on an established connection | A starved broker cannot even refuse in time. Other timeouts change nothing, since a failover depends on them |
| A refusal starts no search through relays, and no status from all brokers. A node runs at most 8 searches, and a leader announces itself to 32 brokers at a time | Each multiplied the load just when it was too high |
| Raft needs no slot. Founders, the checks for a second cluster and running brokers repeat a refused request on that service | Creating a cluster takes eight successful calls in a row |
| The Raft log is checked through its open descriptor, and a probe or a summary that finds no descriptor is repeated | 16 brokers had reported a failed disk |

The first four cases below use real agents and TLS peer ports in one process, with three founders that each perform one handshake at a time. The changes were not measured one by one.

| Case | Before | After |
|---|---|---|
| 160 gateways wait, 25 ms per handshake: the founders have sessions; all nodes have | Not within 60 s, three times | 6.1, 7.5, 9.1 s; 14 to 16 s |
| 400 gateways, 5 ms, the leader is killed: the brokers have sessions; all nodes have | Not within 60 s, three times | 3.9, 6.2, 6.3 s; 10 to 12 s |
| 2 gateways, no added cost, five runs: start | 1.7 to 2.6 s | 1.7 to 2.6 s |
| The same: the leader is killed | 1.7 to 2.5 s | 1.9 to 2.5 s |
| 409 processes, and founders with about 4% of a core each: nodes that have joined after 70 s; ready ones | 0, 3, 3; none | 186, 280, 304; 0, 271, 301 |

The last row's builds did not alternate. Three earlier pairs did, before the slots ignored slow callers: no node joined with the old build, and 159, 252 and 283 with the new one.
No run had all nodes ready within 70 s. A founder of the new build had up to 3,500 descriptors, most likely of links, which had no admission yet.
With 606 processes and faster founders, neither build had a node ready, in one run each; the old one created the cluster after 3 s, and the new one after 8 s.

**What failed.**

- 32 fixed slots, and a backoff only after refusals: the 409 processes needed 48 s to create the cluster. The founders' run queues exceeded 1 s, so most callers saw timeouts.
- Slots that adapt to the whole time for which they are held: the brokers of the second row needed 14 to 30 s, on busier CPUs. Slow callers probably took a fast broker down to four slots, so the time in reads no longer counts.
- [A bound behind the handshake](where-the-time-goes.md#the-catalogs-queue-had-no-bound).

**Not built.** A caller could keep one connection to each broker, with a timeout that grows. That makes a paused broker or a healed partition slower to notice, and a round of discovery waits for its slowest call. The timeouts are therefore still fixed.

**Costs.** After an overload, a gateway can take 16 s longer to get its session, and so its bans. Anyone who reaches the peer port can hold a slot for 0.5 s with a ClientHello. Nodes of the previous release do not back off.

## Every node kept dialing the restarted hosts

The descriptors that ran out after the zone's return were wrongly blamed on that queue. One such broker had 20,000 descriptors, but only 304 goroutines, and 5,551 open trunks. The median node had 76 trunks, and the highest count was 12,020.

A restarted broker has a new ID. Until it has registered, the directory lists the old one, which no trunk reaches. So each node dialed that host again every 0.4 s. The new process answered, and each dial opened another trunk.
700 nodes can ask one host for 1,750 handshakes per second that way. The leader then could not reach those brokers to register them, so the directory stayed as it was.

A node now dials only once in 30 to 60 s for a broker whose name has answered with another ID. A new directory takes effect at once. In `TestRestartedHostGetsFewDialsUntilItHasRegistered`, 18 nodes dial 35 times in 25 s instead of 738 times.

## Remaining suspects

| Suspect | What the logs show |
|---|---|
| Quarantine churn | 166,000 quarantines, at 280 to 570 per second. That rate was highest before the zone's loss, and did not rise with it. So it may explain the saturation before the fault, but hardly the collapse |
| Gateways that used 250 cores without publishes | The trunk dials fit: 468 gateways for 28 hosts are up to 33,000 handshakes per second. Lost trunks rose from 20 to 440 per second at the fault, and were still 70 per second 150 s later. There is no profile |
| Links that time out without a fault | 330 to 400 sessions ended per second before the zone's loss |
| A status without a leader | A broker without a state counts as an observer, so a scrape makes it inspect all brokers. The logs do not show whether that happened |
| Readiness probes | Each one of a broker that is not ready is a connection to the leader, and a poll of all brokers. Nearly all brokers were not ready |

**The smallest run that would verify both fixes** keeps the number of nodes and drops the clients: 720 TLS nodes on 48 VMs in three zones, for about 5 minutes per build.
Start all at once, with half of a core for the first founder's host. Then kill one zone, and start it after 15 s. Pause the catalog's voters for the next 30 s, so that the directory stays old.
Every host should be ready within 90 s of each step, and no node should have more trunks than twice the hosts. Only a run with the phones can clear the suspects above.

## The question for a fleet

Does a cluster of 720 TLS nodes form when all start at once, and recover from a zone's loss while its directory is old?
One machine cannot answer that: 606 TLS processes saturated its cores with either build.
It did not recover, so each later run asks the same of a changed build.

## The runs on a fleet

Each run had the 84 broker hosts of 3 nodes and the 234 gateway hosts of 2 nodes, with TLS, 2,048 shards and `--spin off`. Four broker hosts shared a VM of 4 cores, and nine gateway hosts one of 3 cores.
So a node had a sixth to a third of a core, less the network's tunnel. Each gateway host had three idle clients, each host got a readiness probe every 2 s, and `hivelane verify` published 500 messages per second.
A killed zone started again after 15 s. In runs 1 to 4, the first founder's host had half of a core for the first 50 s. Each run had other VMs, except 5 and 6, and none was repeated. They used 72 core-hours.

| Run | Build | Steal time of the brokers' VMs | Start until all hosts are ready | A zone's restart until then | Most trunks of a node at the end |
|---|---|---|---|---|---|
| 1 | 41f1ee7c | 5 to 17% | 152 s, with a zone's loss at 70 s | 67 s without the idle clients. With them, **no broker host within 65 s** | 2,292 |
| 2 | Changes 1 and 2 | 7 to 17% | 67 s | 62 s, of which the voters were paused for 30 | 187 |
| 3 | Also 3 and 4, and half of 5 | 10 to 27% | **No broker host within 90 s** | **No broker host within 80 s, or within 45 s the second time** | 310 |
| 4 | All | 1 to 7% | 60 s | 59 s with that pause; 31 s without | 135 |
| 5 | All | 11 to 16% | 35 s | All brokers after 42 s. **Six gateway hosts on two VMs were not ready then**, 5 s before the end | 234 |
| 6 | 41f1ee7c, on the VMs of run 5 | 7 to 17% | 26 s | **No restarted broker host within 55 s** | 1,491 |

| Run | Longest pause from a zone's loss through its restart | Ended sessions; lost trunks; nodes killed as hung |
|---|---|---|
| 1 | Over 40 s, with the idle clients | 996,000; 199,000; 204 |
| 4 | 1.1 s, without the voters' pause | Not comparable: two zones' losses |
| 5 | 1.4 s | 235,000; 41,000; 36 |
| 6 | 21 s | 615,000; 115,000; 158 |

No check of `verify` that finished found a violation. One in run 1 and one in run 3 had not finished at the end.
With the voters paused beside a dead zone, some shards had no majority, and paused for those 30 s. Runs 2 to 4 also counted their dials by cause, which found changes 3 to 6.

| | Change | What the runs showed |
|---|---|---|
| 1 | A link needs a slot of its own limiter, and a node refuses links until it serves them. The dialer of a trunk backs off after a refusal | Run 1 accepted up to 17,000 connections per second after the restart, where about 13,000 in all were needed. A restarted broker spent 90% of its CPU time on handshakes, which it then closed |
| 2 | All handshakes of peers wait in the catalog's queue for the time slice. Only the dialer's delay frees a slot early | Handshakes stalled event loops, so siblings took trunks over: 373,000 attempts. The leader had 370 goroutines in that queue despite 32 slots, whose timer also counted its own delay |
| 3 | A refused TCP connection counts as a refusal too. The backoff grows with the fleet, to 20 s for one broker at most | Run 2 dialed dead hosts 16,000 times per second. Run 4 still did so 8,700 times, in the first 15 s |
| 4 | A node rebalances two trunks per plan, and none before the directory lists it | Restarted siblings may lack a ring with each other, so they ranked each other differently, and traded trunks 800 times per second. Run 4 had 1 to 80 per second in that phase |
| 5 | A broker that is not on record calls neither unlinked brokers nor seeds. A restarted one is no observer of a large cluster | Those calls need no slot, and 400 per second took the starved leader's whole CPU time. In run 3, it had five brokers when its wait for the first placement ended. One scrape of restarted brokers caused 19,000 calls |
| 6 | The leader's views for readiness and status are 2 ms per broker apart, up to 1 s | In run 3, readiness probes took 44% of the leader's CPU time. The placement that would have made the brokers ready yields every 0.3 ms, and blocks registrations. No rebalance started for over two minutes |

Changes 1 and 2 were measured only together, and so were 3 to 6. Run 4 had the quietest VMs, so only runs 5 and 6 compare two builds fairly.

**Wrong guesses.** I first exempted unregistered brokers only from the calls of unlinked ones, although they mostly called the seeds; run 3 shows the result.
I took the takeovers of run 2 for reactions to stalls, but most were rebalances. A local copy with 270 nodes on about four effective cores formed with neither build, and decided nothing.

**Costs.** A start with no starved founder took 35 s instead of 26 s in the one pair. A status of a large cluster can wait up to 1 s for its poll.
A host with 100 misplaced trunks for one node needs 25 s to move them. After a firewall has rejected its connections for long, a node of a large fleet can take 20 s to dial a broker again.

**What remains.** Restarted brokers register one per commit, about 8 per second here. Gateways of the previous release neither name their links nor back off.
A refusal still costs the dialer a key share. The suspects above that need real load are not cleared.

**Other checks of the final build.** The simulator's 36 tests of hosts, zones and large clusters passed, with seeds 4 to 28 for each scenario. `idle_host_storm.py` passed once with short pauses, and six times with the long one.
One local TLS cluster of 12 hosts with trunks, half of them on the previous release, lost and regained two zones with a longest pause of 0.45 s. `congestion_collapse.py` did not run.
