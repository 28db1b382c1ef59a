# Retries that kept a large cluster from recovering

[The run at full size](where-the-time-goes.md#real-phones-at-full-size) had 720 TLS nodes. Its logs show two separate loops. Both are fixed locally, and neither fix has run on a fleet ([SAT-2](bugs/bug-SAT-2-link-handshakes-have-no-admission.md)).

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
No run had all nodes ready within 70 s. A founder of the new build had up to 3,500 descriptors, most likely of links, which have no admission.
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
