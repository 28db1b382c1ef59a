# A load balancer that detects silence

## Problem

A host that has lost its power or its network cannot close its connections. A phone that only listens then waits for its keepalive ([K42](bugs/bug-K42-listeners-wait-for-their-keepalive.md)),
and no other host has a connection to it. The balancer in between does, and one check per host replaces a ping per phone.

The manual's check, `/readyz`, answers another question: whether a rollout may continue. A model tester measured that one hung node failed it for 33 s, and that a host which started
beside an unavailable shard never passed it. It also succeeds on a degraded host. With `on-marked-down shutdown-sessions`, each of its failures would disconnect all phones of a host.

## Two questions, one check

| Host | New clients | Close its connections | Why |
|---|---|---|---|
| One node hangs, or a shard is unavailable | Yes | No | Siblings accept, and the watchdog resets that node's clients. Every host lacks that shard |
| Draining | No | No | It moves them at `--drain-rate`, after their deliveries in flight and their groups' calls |
| Degraded | No | No | 300 ms of slowness would become a reconnect storm ([PAU-7b](bugs/bug-PAU-7b-many-phones-wait-on-an-outlier.md)) |
| Isolated | No | No | It closes them itself, once. If all hosts are isolated, a balancer would close them at each reconnect |
| Silent | No | Yes | Nobody else can |

So the connections close exactly when the host gives no answer, and `/acceptz` never fails with 503. Its 404 is HAProxy's `disable-on-404`; other balancers take it as any failure.

| Option | Result |
|---|---|
| A second check for liveness, or `agent-check` | Not built. A server has one HTTP check, and an agent needs a further port without TLS |
| The admin process asks each node, as for `/readyz` | Not built. A busy or hung node would delay the answer, and a late answer closes connections |
| It reads the flags by which the nodes share the accept queue (chosen) | No new state. A node that has no token keys yet now stays on standby, which these flags had left out |
| One backend | Not shipped. With all hosts degraded or isolated, it has no server. A second backend takes those, and doubles the checks to 13 per second and host |
| `balance leastconn` | Not tried. A restarted host would get every handshake of a storm |

## Measurements

`bench/figures/load-balancer` with `listening-phones.toml`: HAProxy 2.6, the shipped file unchanged, three hosts of two nodes in network namespaces, TLS, 32 shards.
150 MQTT 5 phones with persistent sessions and a keepalive of 30 s each get 10 messages per second, and wait 1 s before they reconnect. Everything shared two CPUs of a busy machine.
No run lost a message or a session.

| Fault on one host | Longest pause of a phone | Connections broken | Wills |
|---|---|---|---|
| Its packets are dropped | 1.57, 1.69, 1.55 s | 50 | 0 |
| The same without `on-marked-down shutdown-sessions` | 51.4 s | 50 | 50 |
| All of its processes are stopped | 1.64, 1.55, 1.51 s | 50 | 0 |
| One node is stopped; the host stays up, and the watchdog acts | 1.76, 1.68, 1.74 s | 25 | 0 |
| SIGTERM; HAProxy marked it down when it had no connection left | 1.06 s | 50 | 0 |

A host whose output to its peers was delayed by 380 or 1,100 ms failed `/acceptz` within 1 s and throughout 30 s, and the other hosts never did. At 154 ms it stayed healthy.

## What is not known

- **False detections at full load.** With 3,400 real phones and two balancers on those two CPUs, one run of 40 s had none. In another, which ended in its setup, one balancer marked a host down
  that had no connections yet. Each false detection is a reconnect storm, so this needs an idle machine.
  Two attempts with 135,000 phones and 16 balancers on a 32-core VM both ended in their setup, which is itself a storm. In the first, each balancer had four threads on four shared CPUs, and there were 10 false detections
  with checks of up to 249 ms. In the second, each had one thread on half a CPU, and there were 2, on a VM whose hypervisor paused it for up to 98 ms in the next run; the setup failed because a CONNACK took over 5 s.
  Whether the balancers or the hosts were late was not separated. So the aim of no false detection at full load is **not shown**, and a storm may cause them.
- **Large hosts.** 50 phones reconnect at once here. The pause of thousands is bound by [handshakes](handshakes.md), which the balancer does not shorten.
- **A delayed host** ([K43](bugs/bug-K43-phone-on-a-delayed-gateway.md)). The kernel had no netem.
- **Repeated crashes of the admin process.** The checks wait in its port's backlog, and one SIGKILL closed no connection in three runs. A second restart waits 1 s, which should close them all.
