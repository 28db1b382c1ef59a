# Reporting health, lag and events

## Problem

`status`, the dashboard and the alerts each judged health by their own rule, and an operator's trial found all three wrong: healthy without a gateway, "Degraded"
without a reason, an outage invented after a pause of the serving node, a lag of 0 for a worker 19,800 messages behind, and 657 publishes/s for 300 refused ones.
Collection did not scale either. `status` opened a connection to every node, and every scraped broker fetched the whole status: one scrape of 192 nodes stalled the
catalog's leader for about 400 ms.

## Where health is computed

| Option | Cost with 1,200 nodes on 150 hosts | Verdict |
|---|---|---|
| The asking node polls all others | 1,200 connections per `status`, and no history | The previous design |
| One node polls all periodically | 1,200 requests per period from one host, which may send about 1,000 packets/s in all | Too many |
| Events and gateways in the catalog's log | A disk write per event, and a format that needs finalization | Too much for data that decides nothing |
| **Reports ride on the catalog sessions when they change** | No packet while nothing changes | Chosen |

The leader derives the events from consecutive statuses, and copies its history to the voters, one of which succeeds it. It records none during the first seconds after its
election or a pause of its own. In a cluster of more than 16 brokers only the voters export the cluster's metrics, and the leader encodes one status per interval for all who ask.
A lag's text is rounded to a doubling, so that it changes rarely. Clients can cause only a third of the events, so they cannot displace a failure.
One status of 1,200 modeled brokers on 150 machines with 4,096 shards has 302 kB, and took the leader 30 to 59 ms on a loaded machine. So at
that size the leader builds one every 2.4 s instead of every second.

A dead broker whose replicas are rebuilt, one dead gateway of several, and a past loss are warnings. As a bad health they would block `status --wait`, and with it rollouts,
until an operator intervenes or an hour passes. A loss has its own critical alert instead.

## Calls to all nodes

Above 32 nodes a call goes to one node per host, which relays it over loopback and compresses the answers. Connections are kept for 90 s. Timeouts count only the time in which the
caller runs; a wall-clock timeout is what blamed live nodes after a pause.

With 40 real nodes an overview took 1.0 s, and 4.5 s when a relaying node had just been paused: the direct calls started only after the whole timeout. A relaying node now sends its
response's header at once, at the cost of one more packet, and is bypassed after 0.5 s without it. With 36 nodes that gave 2.04 and 2.06 s, the timeout of any paused node. When the paused
node led the catalog, the overview took 5.1 s, because it waits for the status first.

## A gateway that stops during an election

Its last report reaches no leader, so the next one listed it as crashed. Waiting for a session would delay every gateway when a whole cluster stops, and would not cover a leader that dies
before it has shared its history. The gateway therefore tells three brokers, whose reports carry the notice to any later leader.

## Where traffic is counted

The tiers' counters included retries, lease records and messages that only entered a queue, and each tier had its own. Counting at the client's connection has none of these
and covers every protocol once. A publish counts at its first attempt, so one whose first attempt died with a gateway is not counted by the next.
`BenchmarkNativeOverhead`, 30 alternating runs on a machine with twice as many runnable threads as cores: the best took 592 ns per message before and 573 ns after, and the medians
1,087 and 1,187 ns, within a spread of 2.5 to 3 times. No benchmark of the message path gained an allocation.

## Where a lag hides

Counting filters in the gateway would not have shown the slow worker: the SDK buffers megabytes and then closes the subscription until they are handled, so the gateway has nothing
to measure. The SDK therefore reports its oldest buffered message in its pings, whose body the previous release ignores. The gateway takes its own part from the timestamp of a message that
a sink refuses, which costs an accepted message nothing.

The first version of that report ignored queues of under eight messages and the message inside a `ReceiveMessages` loop, and `sub` hid up to 512 KiB of output and the batch of `--exec`.

| Case | Reported too low by, before | After |
|---|---|---|
| `sub` into a slow pipe | About 19 s | 3.3 s at 21 kB/s, which is the pipe's own 64 KiB |
| `sub --exec` with a command of 20 s | 20 s | The running batch counts, through `ReportBatch` |

A queue is now registered while it has any unhandled message. In five alternating runs of `BenchmarkCatchUp` on a loaded machine, the median CPU time per message of 200 B was
281 ns before and 283 ns after, and for 32 B 141 and 161 ns, with ranges of 110 to 168 and 128 to 202 ns.

## Events after a restart of all voters

Each observer now writes the events and the last loss to `events.json`, at most once a second and only after a change. The catalog's log stays unchanged, so nothing needs finalization.
A new leader reads its own file only if no running observer has sent a copy within 2.5 s, since that copy is newer. Gateways and open problems are not saved: after a stop of the whole cluster, every gateway would be listed as crashed.

## A hung catalog leader and the overview

An overview now waits 200 ms for the status, and then uses the previous one if that is at most 5 s old. With three hosts and a paused leader, consecutive overviews took 2.3, 2.2 and 1.0 s, of which 2 s are the paused node's own timeout.
The previous build took 2.1, 2.4 and 1.0 s in that run, because its first request still found a cached status; the 5.1 s above need a request just after that cache has expired. The health changes one sample later than before.
A request without a recent predecessor still waits for the election. Asking the brokers directly instead would report a missing leader during every election.
