# Design journal

Each entry records one decision: the problem, the options with their measurements, and what failed. An entry describes the code at its time, and
[the architecture](../docs/architecture.md) describes the present. `experiments/` has scripts that entries refer to.

[bugs.md](bugs.md) lists the bugs, each of which has its own entry. [leads-core](leads-core.md), [leads-mqtt](leads-mqtt.md) and [leads-clients](leads-clients.md) have the suspicions that were checked,
[leads-open](leads-open.md) the others, and [fifth-release](fifth-release.md) the fixes' cost and checks.

## Replication and failures

| Entry | Subject | Changed later by |
|---|---|---|
| [replication](replication.md) | A follower commits and delivers, which saves a hop | secondary-chains: only one follower gets each entry at once |
| [secondary-chains](secondary-chains.md) | The second follower gets entries in batches | |
| [delivery-source](delivery-source.md) | One replica feeds a gateway, not two | secondary-chains and lanes: which replica |
| [failure-detection](failure-detection.md) | Failure detection per link, and elections | slow-nodes: silence is not the only failure |
| [slow-nodes](slow-nodes.md) | Nodes that are slow but not silent | slow-host-pauses: all nodes share the verdict |
| [slow-host-pauses](slow-host-pauses.md) | The causes of pauses above 2 s; one verdict, one congestion state and one margin | |
| [held-back-followers](held-back-followers.md) | Spending a slow broker's capacity on the shards that need it |
| [second-slow-host](second-slow-host.md) | Where the pause of the shards on two slow hosts went | |
| [detours](detours.md) | A slow host is bypassed only if a detour is faster, and gets no needless bytes | |
| [partial-partitions](partial-partitions.md) | Publishing through a follower when the leader is unreachable | |
| [replica-reader](replica-reader.md) | One mechanism by which topics and filters read from replicas | |
| [link-stall](link-stall.md) | A link that stalled for 1 s, and a false queueing delay | |
| [snapshots](snapshots.md) | Snapshots in parts, so that a large shard blocks no other | |
| [recovery](recovery.md) | Re-creating a shard or the catalog after the loss of a majority | inheritance: the shard no longer starts empty |
| [inheritance](inheritance.md) | The state that a re-created shard takes from its survivors | |
| [restore](restore.md) | One command checks a backup, and awaits its brokers | |
| [inherited-heads](inherited-heads.md) | The table by which a start keeps no second record of an idle topic | |
| [reads-across-a-restart](reads-across-a-restart.md) | Successors and starts in the archives, and the comparison with a run without shutdowns | |
| [stopped-archives](stopped-archives.md) | Why a start keeps the stopped shard as an archive, and how members copy it | |
| [saved-state](saved-state.md) | Files that outlast a shutdown and a power cut | planned-load: the memory and the time of a start |
| [planned-load](planned-load.md) | A start that fits its brokers, waits for no frozen disk, and ages no unreadable message | |

## Catalog, placement and repair

| Entry | Subject | Changed later by |
|---|---|---|
| [catalog](catalog.md) | Reports, status and discovery at scale | catalog-routes: no direct link to the leader is needed |
| [catalog-routes](catalog-routes.md) | Reaching the catalog's leader through other brokers | |
| [catalog-disk](catalog-disk.md) | A failed disk costs a vote, not the replicas | |
| [stale-catalog](stale-catalog.md) | Old or restored voters wait for the other brokers, which detect a rollback | |
| [recorded-purges](recorded-purges.md) | The catalog keeps a purge for the replicas that have missed it | |
| [placement](placement.md) | Spreading a crash's load over many brokers | lanes: only within a lane |
| [repair-latency](repair-latency.md) | A repair yields to live traffic | stalls: corrects the guess about `fdatasync`; flow-window: the window's formula; repair-pacing: the backfill's floor |
| [repair-pacing](repair-pacing.md) | A zone's repair and return use only spare capacity | |
| [congestion](congestion.md) | A network that loses capacity as a whole | |
| [node-health](node-health.md) | One health state per node, and silences that congestion excuses | slow-host-pauses: fewer excuses |
| [load-balancer](load-balancer.md) | HAProxy frees the phones of a silent host, and leaves a draining one its clients | |
| [repair-memory](repair-memory.md) | No repair for congestion, or where it would not fit | |

## Stored messages and memory

| Entry | Subject | Changed later by |
|---|---|---|
| [state-machine](state-machine.md) | The layout of topics and messages in memory | |
| [retention-rules](retention-rules.md) | Retention by topic | Its own "Complete erasure": no 12 B per expired message |
| [retained-messages](retained-messages.md) | Joining retained state to the live stream | |
| [conditional-publish](conditional-publish.md) | Compare-and-swap on a retained message, and reading one through the log | |
| [latest-only](latest-only.md) | Only the newest message for a slow subscriber, and never an older one | |
| [history-and-events](history-and-events.md) | Reading a topic to its end, Server-Sent Events, and request and reply | |
| [fair-shares](fair-shares.md) | Shares of the brokers' memory, and `purge` | repair-memory: the use of the reserve |
| [overload](overload.md) | A gateway's memory, overload and limits per subject | |
| [pacing-and-moves](pacing-and-moves.md) | When a gateway paces its phones, and which clients a degraded one moves | |
| [gateway-flow-control](gateway-flow-control.md) | Windows and timeouts in a gateway | replica-reader: merged the rules for reads |
| [flow-window](flow-window.md) | One formula for the windows of the backfill, catch-up, groups and trunks | |

## Clients and protocols

| Entry | Subject | Changed later by |
|---|---|---|
| [client](client.md) | Retries and reconnects in the SDK | |
| [client-probe](client-probe.md) | Leaving a paused gateway despite a long keepalive | |
| [filters](filters.md) | Cursors and checkpoints for wildcards | |
| [wildcards](wildcards.md) | Thousands of wide filters in a failover: jobs, the prefix index, small pins and limits | |
| [shard-keys](shard-keys.md) | One shard for a narrow wildcard, and 100,000 such sessions against exact topics | |
| [consumer-groups](consumer-groups.md) | Leases and commits per shard | group-coordinator; group-delivery: the delivery window |
| [checkpoint-homes](checkpoint-homes.md) | All cursors of a checkpoint in one record, on three shards | |
| [group-coordinator](group-coordinator.md) | A coordinator in one home shard, and order per topic | |
| [group-delivery](group-delivery.md) | Batches, retries and dead letters with slow or failing handlers | retries: the rules for retries |
| [retries](retries.md) | Bisection, concurrent retries and the age of failed messages | |
| [dead-letters](dead-letters.md) | A store on each shard, which lasts as long as the group | |
| [many-groups](many-groups.md) | A restart costs no scan of each shard, and a recovery gets a fixed share of a saturated loop | |
| [readers-in-a-recovery](readers-in-a-recovery.md) | Which catch-up goes first, and when a feed waits or closes | |
| [lost-groups](lost-groups.md) | A group starts at the end only if it is known to be new | |
| [group-operations](group-operations.md) | Membership at scale, gap notices and abandoned groups | |
| [mqtt](mqtt.md) | MQTT sessions on stateless gateways | mqtt-failure-answers: failure codes; mqtt-redelivery: packet identifiers; mqtt-holds: renewals |
| [mqtt-connection-parts](mqtt-connection-parts.md) | The parts of a connection, subscriptions in turns, and why two proposed rules were not applied | |
| [mqtt-failure-answers](mqtt-failure-answers.md) | Answers after which stock clients keep reconnecting | |
| [mqtt-redelivery](mqtt-redelivery.md) | What a session repeats at each QoS | |
| [cluster-time](cluster-time.md) | A shared monotonic clock, so that no expiry depends on wall clocks | |
| [mqtt-session-present](mqtt-session-present.md) | When a session is present, and how an incomplete one ends | |
| [mqtt-session-capacity](mqtt-session-capacity.md) | A session reserves the space of its deliveries | |
| [mqtt-holds](mqtt-holds.md) | A gateway holds its sessions and wills instead of renewing them; batched saves; wills in a storm | mqtt-presence: the timeout of a hold |
| [mqtt-presence](mqtt-presence.md) | Who decides a will: takeovers, pauses, leader changes and power cuts | exit-proof: a killed gateway's wills |
| [exit-proof](exit-proof.md) | A reconnect after a gateway's death takes three log entries instead of twelve | |
| [http-publish](http-publish.md) | Publishing over HTTP, and idempotency keys | |
| [handshakes](handshakes.md) | TLS and WebSocket handshakes that do not delay deliveries; their pace on a shared core; a token's signature; what a reconnect costs | |
| [credentials](credentials.md) | Token keys that are unavailable, and `sub --exec` | |

## Speed

| Entry | Subject | Changed later by |
|---|---|---|
| [io-model](io-model.md) | One epoll loop instead of a goroutine per connection | |
| [flush-policy](flush-policy.md) | When the loop writes, spins and sleeps | write-scheduler: the order of writes |
| [hot-topics](hot-topics.md) | Fan-out in slices, and a relay tree | write-scheduler: replaced the slices' thresholds |
| [write-scheduler](write-scheduler.md) | One scheduler for writes and background work | |
| [socket-write-cost](socket-write-cost.md) | What a write costs, and why io_uring is not used | |
| [node-time-budget](node-time-budget.md) | Where a saturated node spends its time | |
| [cost-per-publish](cost-per-publish.md) | The CPU time of one publish | |
| [broker-cache-misses](broker-cache-misses.md) | Prefetching in the broker | |
| [broker-entry-path](broker-entry-path.md) | Hints, receipts and staggered time marks | |
| [tail-at-capacity](tail-at-capacity.md) | The p99 near the capacity: a scrape, three queues and slow cores | |
| [socket-rounds](socket-rounds.md) | What a schedule can still gain; a cheap scrape; acknowledgments of a client with a window | |
| [node-time-table](node-time-table.md) | Where the time of one machine goes, beside the limits | |
| [gateway-message-path](gateway-message-path.md) | The linger, egress without pointers, and what limits a fan-out | |
| [hard-traffic](hard-traffic.md) | Valid traffic that the benchmark does not have: what held, what was fixed, and what remains | |
| [catch-up](catch-up.md) | Filters that catch up under load, shared reads of a retained message, and what a larger scan window costs | |
| [earlier-figures](earlier-figures.md) | Phones, hot topics, groups and clients, as last measured | |
| [peer-hops](peer-hops.md) | The waits and the cost between ingress and egress, and what stands in the way | |
| [per-shard-cost](per-shard-cost.md) | The profile with 1,024 and 48 shards, the limit of a fan-out, and each speed option's result | |
| [short-overload-queues](short-overload-queues.md) | Goodput and light clients in an overload at high rates | |
| [page-faults](page-faults.md) | Page faults and garbage collection in the tail latency | Its own "Huge pages after all" |
| [stalls](stalls.md) | Attributing the event loop's stalls, and the pause after a kill | The process that holds a killed broker's memory was removed, and returned for MQTT clients |
| [threads](threads.md) | Two threads per node, which was slower | |
| [lanes](lanes.md) | Few busy links per node | |
| [rings](rings.md) | Links in shared memory within a machine | |
| [trunks](trunks.md) | Few connections between two machines | Its own second design |
| [mqtt-stock-clients](mqtt-stock-clients.md) | What a stock MQTT client does after a close | |
| [send-window](send-window.md) | Limiting a connection's queue to a second of its rate |
| [slow-links](slow-links.md) | Frames, records and expiry notices for a client that is behind | |
| [mqtt-overtaking](mqtt-overtaking.md) | Publishes that overtake their library's queue | |
| [independent-mqtt-and-group-test](independent-mqtt-and-group-test.md) | Omitted gap notices, latest-only wildcards and unread DISCONNECTs under faults | |
| [independent-phone-test](independent-phone-test.md) | Held counters, postponed reads, the collector's headroom and the balancer's checker under faults | |
| [independent-core-test](independent-core-test.md) | Upgrades, late reports of groups, retained reads, idle sessions and huge pages under faults | |
| [upgrade-check](upgrade-check.md) | Every kind of state through an upgrade, a rollback and a shutdown; the release's programs and directories | |
| [mqtt-speed](mqtt-speed.md) | MQTT against the native protocol | |
| [idle-cost](idle-cost.md) | Short iterations, two heartbeat rates and a linear `Plan` with thousands of nodes | |
| [idle-sessions](idle-sessions.md) | Rare heartbeats and deferred routes where no client waits | |
| [redial](redial.md) | Backing off from brokers whose CPUs are saturated | |
| [catalog-overload](catalog-overload.md) | Admission of catalog requests, and the dials of restarted hosts | |
| [fleet](fleet.md) | The bottlenecks on 30 to 1,000 machines | |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of the main job on a fleet, beside the limits | |

## Operation

| Entry | Subject | Changed later by |
|---|---|---|
| [node](node.md) | Garbage collector settings and readiness of one process | serve: one command runs all of a machine's nodes |
| [serve](serve.md) | One command per machine, and its watchdog | |
| [safe-rollouts](safe-rollouts.md) | A broker waits after SIGTERM until its stop is safe | |
| [version-gate](version-gate.md) | Rolling upgrades, rollbacks and finalization | |
| [health-reporting](health-reporting.md) | One definition of health, lag and events | operator-figures: lost gateways |
| [operator-figures](operator-figures.md) | Lags, refusals and health that said something else than their labels | |

## Measurement and review

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | The first version that ran end to end |
| [benchmark-generator](benchmark-generator.md) | A load generator that does not distort the result |
| [real-phones](real-phones.md) | Sessions, wills and consumer groups in the benchmark, how they are checked, and where their time goes |
| [speed-targets](speed-targets.md) | Reconnects, phones per core and high loads against 9bf675b9, and the missed targets |
| [slow-seconds](slow-seconds.md) | Why all nodes collect their garbage at the same time, and why scans run in idle time |
| [benchmark-peers](benchmark-peers.md) | The best configuration of NATS |
| [release-figures](release-figures.md) | Each release's measurements, targets and known faults |
| [protocol-6-cost](protocol-6-cost.md) | Latency at capacity and at low load, before and after peer protocol 6 |
| [verification](verification.md) | The simulator and the history checker, and what they found |
| [mqtt-simulator](mqtt-simulator.md) | MQTT clients and their reference model in the simulator, and what they find | |
| [promise-check](promise-check.md) | The independent check of the promises and the upgrade, and its failures |
| [release-record](release-record.md) | The independent record of all client kinds under faults, before the sixth version |
| [release-scripts](release-scripts.md) | The reproduction scripts of earlier reports, and why some do not pass |
| [overload-scripts](overload-scripts.md) | The scripts of the overload bugs against the release, which precede a fleet run |
| [manual](manual.md) | The manual's length, the reasons that it omits, and the check for leftovers |
| [newcomer-test](newcomer-test.md) | A model's first deployment from the manual alone, and what failed |
| [design-review](design-review.md) | Reviews by models that wrote none of the code |
| [structure](structure.md) | The package layout and assertions |
| [long-snapshots](long-snapshots.md) | Who serves a large shard while its leader encodes a snapshot, and resizing its indexes in steps |
| [pending-files](pending-files.md) | Why a shard waits for a restarted broker that has stopped again with its files |
| [suspended-stops](suspended-stops.md) | Why a host that waits after its drain withdraws its claim to stop |
| [linearizability](linearizability.md) | Checking conditional publishes and reads with Porcupine |
