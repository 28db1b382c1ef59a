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

## False detections

Two attempts with 135,000 phones and 16 balancers on a 32-core VM ended in their setup, with 10 and 2 false detections. To separate late hosts from a late balancer, a probe on a CPU of its own
fetched each host's `/acceptz` over a new TLS connection every 50 ms. The load was `real-phones.toml` at 0.008, which is 27,000 connections, through four balancers of one thread each.

| CPU per balancer | False detections | With the other checks below | The probe's slowest answer |
|---|---|---|---|
| A quarter; every setup failed | 21, 10, 9 | 15, 22, 28 | 35 ms |
| A half | 5 | 6 | 97 ms, while the probe itself stalled |
| One, about half of it used | 0 | 0 | 50 ms |

**The hosts answer in time, and HAProxy is late.** Its checks share an event loop with the clients, and a check over TLS needs several round trips through it. A false detection adds reconnects, so the overload continues:
with half a CPU the first failed checks came with the traffic, after the setup, and 53,797 connections broke. Even with a whole CPU, one check per host failed when all clients closed at the end of the run.

I tried settings on a model without Hivelane: 9,000 clients dial at once through one HAProxy thread to an echo server, four times per run, while a trivial TLS server on an idle CPU answers the checks.

| Settings | False detections per run | Verdict |
|---|---|---|
| As shipped | 3, 0, 1, 2, 2, 0, 0 | |
| `timeout check 1s` | 2 | The TLS handshake still has only `inter` |
| `nice 1024` for clients, `tune.maxpollevents 20000`, `tune.sched.low-latency on` | 11 | Worse |
| The other checks: `fastinter 10ms fall 3`, `timeout check 300ms` | 0, 0, 0, 3, 0, 0 | A silent or hung host paused phones for 1.57 to 1.70 s in six runs. I expected a gain, but the real load above showed none. Not shipped |
| Those and `maxconnrate 3000` | 0 in six runs | Not shipped. The right rate depends on the CPUs, it lengthens each storm, and it does not limit traffic |

Any timeout that fits the pause limit is within reach of an overloaded loop.

## A separate checker

So a second HAProxy process without clients, the *checker*, now measures the silence. The balancer asks it with `agent-check`, and takes no late or missing answer of an agent for a failure. Its own delay thus closes nothing.
An agent's answer is a line of words. The checker forwards each question to the host as an HTTP request, and puts `up` or `down` into the status line of the answer.

| Question | Chosen | Rejected |
|---|---|---|
| The checker's hosts | None: the question has the address | Health checks of its own. `srv_is_up` takes a fixed name, so each host would need three lines in a second file |
| If the checker does not run | The balancer's own checks stay, with `fall 100` | An ordinary check of the checker. Its death would close every connection |
| The program | HAProxy | A `hivelane` command, which would be a new binary on the balancer's machine for 15 lines of configuration |

The same 27,000 connections through four balancers with a quarter of a CPU each, which delayed the median message by 0.2 to 0.5 s. The checker shared their CPU, at `nice -10`. Old and new alternated on a busy VM.

| | False detections | Runs that got through their setup |
|---|---|---|
| The balancers' own checks | 9, 10, 6 | None |
| With the checker | 0, 0, 0 | All, without a broken connection |

With the 150 phones from above, the longest pause was 1.61 and 1.68 s for a silent host, 1.59 s for a stopped one, 1.67 s for a stopped node and 1.05 s for a drain.
With the 27,000 and half a CPU per balancer, a silent host was detected once and nothing else was. Its 8,934 phones paused for up to 7.3 s, which is their handshakes on four nodes of a busy VM (one run).

## At the hosts' full load

`real-phones.toml` through 12 balancers on 8 CPUs and one checker, to three hosts of 2 cores, on a quiet 32-core VM. On 6 cores, scale 0.0165 corresponds to the capacity, so all of these runs are beyond it, the last one after its fault.
A probe asked each host for `/acceptz` every 50 ms, on a kept connection.

| Scale; connections | Fault | Small topics, p99 | False detections | The probe's slowest answer |
|---|---|---|---|---|
| 0.018; 61,000 | None | 55 ms | 0 | 16 ms, directly |
| 0.022; 74,000 | None | 173 ms | 0 | 14 ms, directly |
| 0.022; 74,000 | None | 58 ms | 0 | 251 ms, through the checker |
| 0.018; 61,000 | One host is silent, and 20,000 phones move to the others | No report | 0, and all 12 balancers detected that host | 316 ms, through the checker |
| 0.012; 40,000 | One host is silent, and 13,400 phones move | 9.3 s | The same | 11 ms, directly |

The last run was correct. Its phones paused for up to 13 s, which **misses** 2 s: each of the four remaining cores took 3,350 of them beside a load of 0.018 per six cores. Three phones got a will although they had not chosen to stay away.

**A full host answers in time.** The admin process mostly sleeps, so the kernel runs it at once. Through the checker, up to two answers per host and run took 50 to 410 ms. That probe shared its CPUs with the generator, and the checker with two balancers, so the delay
is probably theirs. A paused checker [closes nothing](independent-phone-test.md#what-held).

| What went wrong | Cause |
|---|---|
| One of 12 balancers seemed to detect a silent host, and in another run none | They shared a log, and HAProxy clears `O_APPEND` on its standard output, so they overwrote each other's lines. The counts of false detections above this section can be too low for the same reason; the runs with none also had no broken connection |
| With 30,000 phones per surviving host, some never returned, and those runs were not correct. 135,000 phones did not finish their setup in time | In the run whose log I read, HAProxy had "no free ports". [Below](#two-results-traced) is what is known of the cause |

## Two results traced

Only summaries of those runs were kept, and one attempt to repeat each ended in its setup. So the following comes from the audit's rules and from smaller runs on a busy VM.

**The runs that were not correct.** Their failed check is unknown. The audit counts a message as lost if its phone has not received it when the drain stalls, even if the phone has no connection. The report now counts such phones.
With 1,019 connections, one silent host and a range of 420 ports, HAProxy had "no free ports" too (one run each):

| The range | Verdict | Phones without a connection at the end | Lost | Gaps, reordered, mismatches, lost sessions, false or missing wills |
|---|---|---|---|---|
| Stays | Incorrect | 183 | 460 | 0 |
| Is widened 17 s after the fault | Correct | 0 | 0 | 0 |

So a lack of ports suffices for that verdict, and the sessions keep the messages. That the large runs had no other violation is not shown.

The guess that the generator took the ports is probably wrong: it has other source addresses, and binds with `IP_BIND_ADDRESS_NO_PORT`. But all 12 balancers had one address, with 58,036 ports per host, and Linux tries every even port before an odd one.
A plain `connect` to one destination took 20 µs of CPU time up to 28,000 connections, and 5 to 6 ms from 30,000 on (Linux 7.3, one run). The step is at half of the range, 29,018, just below the 30,000 of those runs.
That slow balancers then caused timeouts, whose `TIME_WAIT` sockets took the other half, is inferred.

**The three wills.** That run was correct, so by the audit's rule none of these phones had a CONNACK within the delay, counted from the earliest time at which a server can have lost it. A will after a timely reconnect would have been a false one.
The silent host's own phones had 50 s, and were back after 13. So the three had most likely gone offline for the workload's 2 s, and then waited in the storm for 8 s more. The postponement has [four holes](bugs/bug-PHO-14-will-during-another-gateways-backlog.md) for such a phone, and which one they met is unknown.

With a trace of each will, on one shared core per host, 3,900 moving phones paused for up to 4.9 s and got no needless will. With 6,700, the cores were so overloaded that healthy hosts were taken for silent, and phones paused for 39 s.
That run had 655 needless wills, and was still correct.

## What is not known

- **The checker's unit under systemd.** `systemd-analyze verify` of systemd 252 accepts it. The runs above used its `ExecStart` with an unprivileged user ID, its priority and systemd's soft limit of 1,024 files, but without the read-only mounts of `DynamicUser`.
  systemd itself was not started, since it would have changed the test machine's control groups.
- **Large hosts.** 50 phones reconnect at once here. The pause of thousands is bound by [handshakes](handshakes.md), which the balancer does not shorten.
- **A delayed host** ([K43](bugs/bug-K43-phone-on-a-delayed-gateway.md)). The kernel had no netem.
- **Repeated crashes of the admin process.** The checks wait in its port's backlog, and one SIGKILL closed no connection in three runs. A second restart waits 1 s, which should close them all.
