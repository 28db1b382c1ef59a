# One command per machine

## Problem

A node uses one core, so an operator had to write a unit, a name, five ports and a memory limit for each core. Rings and lanes need the nodes of a machine to be
laid out alike. `--reuse-port` shared the client ports, but its hash spread service connections unevenly, and a hung gateway kept its stock MQTT clients until their keepalive.

All figures are from a 32-core virtual machine with other load (a load average of 30 to 60), over loopback.

## Who accepts a connection

| Option | 36 connections on 6 gateways, 6 runs | 6,000 MQTT connects from one client: time, and the gateways' CPU time for each |
|---|---|---|
| A listener per node, with `SO_REUSEPORT` | 1 to 11 per node; the busiest had 8 to 11 | 450 to 540 ms, 92 to 139 µs |
| **One listener; the node with the fewest connections accepts** | 6 each, in every run | 770 to 950 ms, 222 to 273 µs |

Each node publishes its connection count in shared memory. One that is not the least loaded leaves the backlog alone, and checks again after 250 µs. A sibling that does not look at
the backlog for 50 ms is ignored until it does, so a paused node delays one client; the hash would go on giving it a sixth of them.

The cost is that each connection wakes every sleeping node. We accepted it, since a few service connections can carry most of the traffic, and the busiest node sets the
capacity. A node under load does not sleep. The cost grows with the node count, and was not measured above six.

Not built: an acceptor that passes descriptors, which would be the supervisor on the clients' path or one more process whose death closes the host; and a BPF program
for `SO_REUSEPORT`, which needs privileges and Linux.

A node may lead by 1/64 of its connections, and by its share of the backlog, so that a storm does not wait for the slowest node. The second rule has no measured gain:
in `reconnect-storm.toml` at scale 0.01 on 12 cores, the noise exceeds every difference.

| Riders' resume latency, p99 | Runs |
|---|---|
| Separate nodes and ports | 0.78, 1.12, 1.38 and 7.4 s |
| `serve` without the backlog rule | 0.48, 0.84, 1.15 and 9.1 s |
| `serve` | 0.66 and 1.02 s |

## The supervisor

Its death ends the host, so it reads nothing but exit statuses and integers in shared memory. It binds the listeners and keeps them open across restarts.

- **The admin port** has a process of its own. If the nodes shared it, the liveness probe would judge a random node, and a scrape of all nodes would run on a pinned core.
- **Children die with it,** instead of draining. A new supervisor needs the ports and the locks, and a crash is the failure that the cluster handles fastest.
- **Pinning** divides the allowed CPUs into disjoint sets. Pinning node *i* to CPU *i* would put every pod without a cpuset on the first CPUs of its machine.
- **The watchdog** counts its own ticks of 100 ms instead of reading a clock, so a pause of the whole machine counts once. It kills after 14, which is just above the longest
  timeout of a gateway's link. A paused gateway's MQTT connection ended after 1.45 and 1.46 s.
- **Readiness** needs every node, except one that stays down on a host that still serves clients. Otherwise one bad core would keep the host out of its load balancer.

An idle host of 6 nodes in a cluster of 3, with 1,024 shards, used 1.35 to 1.53% of a core per node over 20 s. That includes the supervisor's 0.26% and the admin process's 0.18%.
Most nodes used 1.2%, and the busiest one 2.6%. The supervisor's heap is 4 MB, and the admin process's 7 MB.

## A hung node with all roles

The watchdog spared brokers, and by default every node is one, so clients that only listen waited for their keepalive.

| Option | Verdict |
|---|---|
| A goroutine in the node closes the connections | Not built: it stops with a paused or swapping process. |
| The node passes each connection to the supervisor | Not built: it doubles the descriptors, and puts the supervisor on the path of every accept and close. |
| Kill the node once the catalog admits its stop | The verdict takes 1.1 s, and a short pause costs all of the node's replicas. Kept for long hangs, and for where the reset is refused. |
| The supervisor copies the descriptors with `pidfd_getfd` and resets them (chosen) | No cost before a hang, and no replica is lost. Container runtimes refuse the call by default. |

One node of 3 hosts with 2 each was stopped for 6 s, on a busy machine. The MQTT clients were Paho and `mosquitto_sub` with persistent sessions; both wait 1 s before they reconnect.

| Pause of a subscriber (s) | SDK | MQTT |
|---|---|---|
| 4feb343 (one run) | 1.42 | The whole 6 |
| Kill only (one run) | 1.42 | 3.78 |
| Reset after 0.7 s (four runs) | 0.71 to 0.78 | 1.98 to 2.03 |
| Reset after 0.6 s, and siblings accept without waiting 50 ms (five runs; chosen) | 0.60 to 0.69 | 1.85 to 1.96 |
| The same with 9,000 idle connections on the node, one goroutine (two runs) | 0.69 to 0.89 | 1.92 to 2.15 |
| With four goroutines, on a busier machine (three runs; chosen) | 0.68 to 1.00 | 1.99 to 2.24 |

Resetting 9,000 connections took 230 and 260 ms on one goroutine, and 70 to 210 ms on four. Another 250 ms are the takeover's wait for the hung owner of the session.
That wait is now 30 ms if the owner is a broker whose link is lost. In three hangs of each build, run side by side with 9,000 connections on the node, MQTT clients resumed after
1.73 to 1.77 s instead of 1.94 to 2.04 s. An owner that is only a gateway has no link by which to judge it, and still gets 250 ms.
With 0.6 s for every stall, an emulated host that was starved of CPU had 18 resets in a minute, each followed by TLS handshakes. A node that uses CPU time now gets 1.4 s.

## Memory with `--broker-cores`

Equal shares left most of a host's memory with gateways that did not use it. A host of 3 nodes and 768 MiB stores 508 MiB with all roles. With one broker it stored 196 MiB,
and stores 446 now that the gateways share a quarter. An eighth would store more, but would halve the default connection limit again.

## Wrong guesses

- **Exit when all nodes are down.** systemd would then restart the host, and with it the crash loop that keeps repair from starting. It now exits only if no node ever joined.
- **Adopt only brokers of this `--machine`.** A Kubernetes volume can move with its pod during the very rollout that adopts it. Now the adopted brokers need only agree with each other.
- **The saved state says whether a broker is drained.** It was written only when the broker directory changed, so a drained broker still blocked a lower `--cores`.
- **A gateway lags if most brokers are slow.** With lanes, a node has one busy session per machine, and a fairly shared cap delays only those. `verify --hosts 4 --cores 2 --seed 3018707894`
  failed with pauses of 2.1, 2.6 and 2.8 s under `cap-inbound`; in one of them a node noticed the lag 2 s after its sibling. Counting machines, the same faults paused for 0.7 to 0.8 s.

## Pauses

With only kills, `verify --hosts 4 --cores 2` paused for 5 to 21 ms in 15 faults: a node, a crash loop, a supervisor or a whole host. A kill in the seconds after another host
had been slow paused for 480 to 890 ms. The likely cause is that voters refuse a quarantined candidate for 400 ms even if only it has the latest entries; that was not confirmed.

## Runs of the files in `deploy/`

Process tests on one machine cover hosts, their restarts and the move from `hivelane node`. The runs below used three emulated Debian 12 machines with two
cores, 32 shards, `--spin off`, TLS and tokens, under `hivelane verify` at 100 publishes/s. Each ran once.

| File | Run or checked | Not run |
|---|---|---|
| systemd unit | Under systemd 252: a rolling upgrade, `systemctl restart` on all hosts at once, and paused nodes. Nothing was lost; one subscription paused for 2.05 s, above the limit. Without load, the stop of the whole cluster. | A reboot; `systemctl reload`; `gateway.toml` |
| Dockerfile | Its entry point under runc, as process 1 and user 65532, on a read-only root without capabilities | `docker build`, the base image, Docker |
| Kubernetes manifests | The containers' arguments with one core each, under runc as above, with a rolling restart: nothing lost, longest pause 0.6 s. Strict decoding with the 1.37 API types; `kubectl kustomize` | Kubernetes itself: probes, Services, volumes and rollouts |
| HAProxy configuration | HAProxy 2.6 before three hosts in network namespaces, with MQTT clients: a silent host, a hung host, a hung node and a drain | Its systemd unit; full load; SDK and WebSocket clients |
| Alert rules | `promtool test rules`; every metric exists | Alertmanager |
| Grafana dashboard | Every query on a Prometheus server that scraped a cluster | Grafana |
