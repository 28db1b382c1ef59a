# TLS and WebSocket without a goroutine per connection, and handshakes that do not stall delivery

## Problem

A TLS 1.3 handshake with a P-256 certificate takes a node about 0.55 ms, and a reconnect storm brings thousands at
once. Moving them to goroutines does not move them off the node's only core: each time the loop yields, every
runnable handshake goes first. Afterwards, a phone's connection should stay cheap.

## Handshakes

A limit on concurrent handshakes was rejected without building it. A handshake mostly waits for the network, so a
small limit lets a few silent clients block all others, and a large one does not protect the loop.

Instead the loop limits *steps*. A handshake's goroutine runs only when the loop grants it a step, until its socket
is not ready, and the loop grants one step per iteration. Token checks are started at the same pace.

An echo server on one core, 6,000 TLS connections from 1,000 parallel dialers, and a bystander that sends one
message per millisecond; three alternating runs on the shared development VM:

| | Bystander p50 | p99 | Maximum | Handshakes/s |
|---|---|---|---|---|
| Every ready handshake runs | 4.5, 4.4, 4.9 ms | 75, 78, 106 ms | 468, 414, 426 ms | 1,852, 2,062, 1,923 |
| One step per iteration | 0.23, 0.29, 0.28 ms | 1.9, 1.5, 1.7 ms | 7.8, 3.7, 4.0 ms | 2,042, 1,647, 1,660 |

Pacing costs up to a fifth of the handshake rate. A gateway with 17,000 phones needs about 10 s to take all of them
back. An RSA certificate makes each step longer; that was not measured.

## Established connections

`tls.Conn` does not treat a temporary read error as fatal and keeps its partial record. So after the handshake the
connection beneath it switches to memory buffers, and the loop decrypts and encrypts by itself. Everything queued for
a connection becomes one WebSocket frame and as few records as possible.

| Heap and stack bytes per idle connection, in this package | |
|---|---|
| TCP | 180 |
| WebSocket | 445 |
| TLS, at first | 6,900 |
| TLS, with a shared record buffer | 3,070 |

## The memory of a TLS connection

A `tls.Conn` keeps 0.9 KiB itself, 1.8 KiB for two AES-GCM states, 0.3 KiB of secrets, and two receive buffers that only grow. Those hold
3.5 KiB after a ClientHello with a post-quantum key share, and a full record more after one large publish, which is why the gateway reserved 24 KiB.

| Option | Verdict |
|---|---|
| A record layer of our own | Not built: it would reimplement key updates and alerts in security-critical code. |
| Kernel TLS | Not built: the test kernel lacks it, `crypto/tls` exports keys only as a debugging log and no sequence numbers, and the states would only move to the kernel. |
| Cutting the ClientHello into small records | Not built: the message buffer still grows to its size, and the record buffer with the first large publish. |
| Replacing the two buffers between reads (c97be72, removed again) | They are unexported, so their offsets come from `reflect` and their types are checked. The loop lends one buffer to whichever connection decrypts. |

That was removed again. It wrote two private fields of `tls.Conn` through `unsafe`, and decrypted every client's records in one buffer. A Go release that changed the
fields' meaning but not their types could have shown one client another's plaintext, and resident memory still missed 6 KiB. The figures below with a shared buffer
show what a supported call in `crypto/tls` would gain.

Peak resident memory of one gateway with 13,499 connections less that with 340 (`peak.toml --tls`, scales 0.004 and 0.0001), in KiB per connection:

| | MQTT | Native |
|---|---|---|
| Before (db25167), 1 run | 15.9 | 14.0 |
| Shared record buffer, and no garbage per read (5d933ef); 4 runs and 1 | 10.1 to 10.4 | 8.2 |
| With the pauses below, which leave less garbage during a mark phase (ac365d4); 4 runs and 1 | 9.1 to 9.5 | 7.4 |
| The same with `GOGC=40`, 1 run | 7.0 | |

The live heap is 5.6 KiB per MQTT connection with its token and subscription; the rest is the collector's headroom. So the target of 6 KiB holds for the heap and
is **missed** for resident memory. A lower `GOGC` is not the default, because collections are what delays deliveries in a storm.

## Resumption on any gateway

Each process had random ticket keys, so a phone never resumed after its gateway's death.

| Source of shared keys | Verdict |
|---|---|
| A new secret file, or a secret in the catalog | Not built: another step for operators, or a secret in every snapshot. |
| The admin token | Rejected: scripts hold it, and each ticket would let its holder test guesses offline. |
| The peer key | Rejected: it differs between nodes under an external CA. |
| **HKDF of the server key, its certificate and the day** | Whoever has that key can impersonate the server anyway. |

A TLS 1.2 ticket contains the traffic's secret, so a derived key would end forward secrecy. Those tickets keep the random keys.

I expected resumption to make a storm cheap. It does not with a P-256 certificate. Of a gateway's time while it accepts MQTT phones (about 0.75 ms each; one profile), the
certificate and its signature are 6%, and resumption saves only those. The key exchange is 26% and stays, since `crypto/tls` resumes only with one. The token is 11%.
A cache of verified tokens was not built: it would miss on another gateway, and flatter the benchmark, whose phones share a token. RSA certificates, which gain more, were not measured.

## Storms

`reconnect-storm.toml --scale 0.0032 --mqtt --tls`: 3,600 phones return to one gateway, beside 3 brokers. Two runs each on a quiet 32-core VM, with the three builds side by side.

| | Dispatch p99 of the storm's four seconds, ms | All caught up, s |
|---|---|---|
| One step per iteration | 9.9, 16, 9.8, 6.6; and 14, 11, 17, 13 | 3.1; 3.9 |
| Pauses while the loop has a backlog | 8.1, 10, 7.5, 0.3; and 7.7, 9.1, 10, 11 | 2.7; 3.4 |
| **Also pauses, and parking, while the collector marks** | 7.6, 6.3, 5.2, 1.1; and 3.6, 2.3, 3.6, 5.3 | 3.3; 3.7 |

The first row's second run had a host pause of 42 ms. The pauses did not slow the first connects of 13,499 phones: 12.3 to 13.1 s before, and 10.7 to 13.3 s after (shared VM).

A step takes 0.4 ms and a turn of deliveries 0.1 ms, so one step per iteration gave handshakes most of the loop. I expected that to be the whole cause, and it was the smaller part.
A connect makes about 65 KB of garbage, nearly all in `crypto/tls`, so a storm brings one or two collections per second, each with 30 to 90 ms of marking. On one processor the runtime's worker
starts below 25% of the cycle's age and stops above 30%, so its slices are 7% of that age and reach 10 ms. A loop that spins or waits in a raw system call leaves the runtime no idle time, so the
cycle lasts four times its work. Parking halves that.

The target of 5 ms is still **missed** in the worst second. The remaining stalls are the last slices of each cycle and, on the shared VM, single page faults of 6 ms. While the runtime marks in idle time it
checks sockets but not timers, so a loop without any traffic overslept by up to 23 ms. Not built: suspending the collector during a storm, which needs 230 MB more for this one.

## Classes

All ports shared one queue. After a gateway's death, its services waited behind its phones: a stress test saw pauses of 2.1 to 4.8 s with 3,000 to 9,000 phones per surviving node.

| Question | Chosen | Rejected |
|---|---|---|
| What makes a service | The SDK's port | A mark in the ClientHello. Reading it takes a step, and released SDKs have none. So phones with the SDK share the services' class unless they use WebSocket |
| Its priority | Seven of eight steps, and a queue of its own for the first two reads | All of them. The port needs no token before its handshake, so a flood on it would lock every phone out |
| The order of a long backlog | The newest first, once the oldest has waited for 1 s | The order of arrival. Each step then goes to a client that is about to time out |
| A client that has closed | No key exchange, if epoll has reported the close before the server's answer | |

The first version took any hang-up for a close, which failed every TLS test of the portable poller: that one reports a hang-up with each event.
A handshake that had only read its PROXY header counted as started, and so skipped the backlog's order. It now counts from the server's first write.

A stress test with its own MQTT client ran both builds side by side on a quiet 32-core VM, three times. Before is a20e085d, and after d0c561a3.

| Case | Figure | Before | After |
|---|---|---|---|
| A gateway with 9,000 phones is killed, and they dial the other at once | `hivelane pub`, started 1 s later | 3.5, 4.0, 3.7 s | 0.4, 0.3, 0.2 s |
| | The longest pause of the test's own services | 3.3, 3.4, 3.3 s | 1.5, 1.3, 1.3 s |
| | The last phone | 6.3, 7.0, 6.3 s | 7.5, 6.8, 6.5 s |
| 12,000 connections of one node break; the phones wait 1 s, and time out after 3 s | The last phone | 8.0, 7.1, 6.8 s | 9.3, 7.4, 7.1 s |
| | Wills | 0 | 0 |

The second row **misses** the aim of 0.5 s. Those services share one Go runtime with the 9,000 phones, in which a plain TCP dial took up to 0.7 s. I think that explains the rest, since the
separate process needs no more than 0.4 s, but did not show it. The benchmark cannot show the fault: its services have dialed before its phones do.

**The order of the backlog does not shorten a storm.** I expected it to, since half of the handshakes had timed out. With 12,000 phones, the new build was 4 to 16% slower in each pair. It stays for the phones that arrive during a backlog, which no longer wait behind it.

## The cost of a connect

A reconnect, with the close before it, takes a gateway 0.59 ms with X25519 and 0.63 ms with X25519MLKEM768, without a profile-guided build. That is 1,700 and 1,600 per second, and the aim of 2,000 is **missed**
narrowly. The release d4d5e483 is as fast in this test, so an earlier figure of 1,100/s was that of a busier machine.

| Part | Share with X25519MLKEM768 |
|---|---|
| Key exchange | 26% |
| The token: its signature, and its JSON | 12%, 4% |
| The certificate's signature | 6% |
| System calls, half of them the loop's writes | 20% |
| Allocation and marking | 13% |

| Option | Verdict |
|---|---|
| Reusing the goroutines, whose stacks grow in each handshake | Built, and not committed. Growing and shrinking took 3.6 and 1.5% instead of 2.3 and 3.4% |
| No post-quantum key exchange | Rejected: it gains at most 12%, and weakens the default |

### The roofline

`go run ./journal/experiments/connect_cryptography` times the public-key operations by themselves. The shares are those of a profile of the takeovers below, at 41f1ee7c, where a connect took 0.83 ms. Both ran once on a quiet VM.

| Part | By itself | Share in the storm |
|---|---|---|
| X25519: a new key and the shared secret | 108 µs | 16% |
| ML-KEM-768: the client's key and an encapsulation | 81 µs | 9% |
| The token's P-256 signature | 84 µs | 7% |
| The certificate's signature, which a resumption omits | 36 µs | |
| The rest of `crypto/tls`: key schedule, tickets, buffers and its system calls | | 15% |
| The token's JSON and claims | | 4% |
| The event loop: takeover, resume, deliveries, and the other clients | | 33% |
| The rest, such as the collector and the scheduler | | 16% |

The cryptography alone allows 3,700 resumed connects per second, or 3,200 full ones. With the rest of `crypto/tls` and of the token, 0.42 ms are not ours, which allows 2,400. The aim of 2,000 would leave 0.08 ms for everything else, which takes 0.41.
The takeover is 8% of a connect, in a dozen steps, and no function of ours takes 1% by itself, so no small change was made. Go's X25519 makes its key with the general ladder. A table for the base point could save a part of that 9%, but `crypto/tls` accepts no other implementation.

## A storm on a busy core

One of three gateways is killed at `real-phones-failover.toml`'s scale 0.008, and each of the others gets 4,480 phones beside its own 9,000. A quiet 32-core VM; the pause includes the phones' own 1 s and the 0.25 s of `releaseTimeout`.

| | The last phone's pause | Connects/s per core | Services' pause |
|---|---|---|---|
| Almost no traffic, two runs | 4.9, 4.9 s | 1,230 | 0.12, 0.13 s |
| With the workload's traffic | 6.7 s | 830 | 0.11 s |
| The same, and steps without a pause once a handshake has waited for 100 ms (b86331b2, removed again) | 7.8 s | 690 | 0.15 s |

I expected the pacer's quarter of the time to be the limit. It is not: a pause ends as soon as the loop has no backlog, and the core is simply full. So the aims of 2,000/s and 2 s are **missed**.
A connect that takes over a dead gateway's session costs 0.8 ms. In a profile on a busy VM, TLS was about 49% of that, the token 14%, the takeover, with its 13 or so log entries, and the resume 14%, and growing stacks 6%.
The key exchange and the token's signature alone are over a third, and `crypto/tls` can neither precompute the first nor resume without it.

| Option | Verdict |
|---|---|
| A host's cores share its new connections | They already do, through one accept queue under `serve` |
| Resumption on any gateway | Exists, and was in use in these runs |
| A cache of verified tokens | A phone returns to another gateway. The session's record could carry the verdict, but then an unverified client could make brokers read |
| One large stack at the goroutine's start | Kept. Growing stacks took 1.1% of the core instead of 2.4% |
| No wait for the release once a gateway has missed several | Not built. It would save 8 entries and 0.22 s, but a slow gateway would get no time to find a DISCONNECT, and its wills would be false |

Within 2 s, a busy core can thus take about 600 phones, and an idle one 900. With 16,000 phones per gateway, that needs 27 surviving cores for each one that fails.

**Services.** The stress test of [Classes](#classes) now shows 0.69, 0.66 and 0.65 s on a busy VM, which still misses 0.5 s. A plain TCP dial in its one process took up to 0.38, 0.33 and 0.32 s.
The benchmark's services have their own processes. With `reconnect_delay_s = 0`, so that 8,960 phones dial at the same time as they do, they paused for 0.13 and 0.11 s, and the groups for 0.20 and 0.13 s.
That supports the explanation above, and meets the aim.

Side by side on a VM with steal time, 098370e4 and the build with more [headroom](real-phones.md#where-the-time-goes) had the last phone back after 9.7 and 9.1 s. So the storm itself has not become shorter.

## The order in which a dead node's connections end

The services' pause was still unexplained, so a copy of the stress test ran its services in a second process. Their logs showed 0.18 to 0.85 s between the kill and the reset of their connections, and mostly under 0.05 s from there to the next connection.
Linux closes a dead process's sockets from the highest descriptor down. With 8,000 sockets, the newest ended after 7 ms and the oldest after 205. Services and peers connect before the phones, so they were the last to learn of a crash.

They now get descriptors from the top 1,200 of the file limit, or of 65,536 if that is less. Old and new alternated on a quiet 32-core VM. Each cell is the services' longest delay in ms.

| Case | Before | After |
|---|---|---|
| A gateway with 9,000 phones is killed. The copy of the stress test, with a CPU for each host | 140, 113, 121 | 16, 15, 17 |
| The benchmark, in the second of that kill | 145, 114, 109 | 6, 27, 27 |
| The same for one of six nodes with all roles, which has 6,700 phones | 95, 50, 25 | 6, 4, 8 |
| The first benchmark in the next second, when the phones dial | 306, 304, 271 | 232, 266, 245 |
| The generator's own longest delay of a send in that run | 226, 261, 232 | 202, 223, 239 |
| The copy, with all processes on 6 CPUs | 198, 288, 182 | 208, 634, 114 |
| The unchanged stress test on 6 CPUs | 2,574, 2,567, 1,984 | 3,302, 591, 2,587 |

The cost is three system calls per connection of a service, and up to 1 MiB for the loop's table of descriptors. Phones with the SDK can fill the range, and a node with over 65,000 phones closes some of them first.

**The first series showed no gain,** since I compared the longest pause of the whole run. In the benchmark that is mostly the generator's own delay, while 9,000 phones make their handshakes on its four cores.
**The unchanged stress test misses 0.5 s, and on 6 CPUs often its own limit of 2 s.** Its services wait in one Go runtime with those handshakes, as the last two rows show. With shared CPUs, single runs of the copy also had 0.6 to 1.1 s.
The one that I read had it 4 s after the kill, on a gateway that other processes had preempted for a quarter of its run. The others were not traced.

With the workload's traffic, the benchmark's last phone was back after 8.4 and 8.0 s at fe42c625, on a VM that also ran three stress tests. Services paused for 0.36 and 0.34 s, beside a delay of 0.3 s in the generator.

Not built: a close of the services' sockets by the supervisor, which learns of the death only after the last socket has ended.

## Steps by time, not by iterations

On the [last fleet](where-the-time-goes.md#a-million-real-phones-on-the-release), a loaded gateway node completed 130 handshakes per second. Three rules counted steps instead of time:

- An iteration granted one step and started one token check, and the rest of a connect had a turn of 50 to 125 µs. On a shared core, an iteration takes milliseconds.
- A node with two processors ran one step at a time, so each waited for the wake-ups of two threads. `--cores 2` on three CPUs gives every second node two.
- While the collector marked, each step was followed by 4 ms, which allows 125 handshakes per second.

Steps now get a quarter of a busy loop's time, in turns of up to 2 ms, and as many token checks start as steps. The scheduler's turn for the rest of a connect may last as long as the steps did. A collector that marks counts as other work.

To reproduce it, all packets passed a delay line on a TUN device, with 5 to 15 ms each way. It shared the surviving gateway's CPUs with one busy process each, which left the gateway about 40% of a core in the first case.
One of two gateways was killed beside the workload's traffic, and 3,350 phones moved. The builds alternated on a busy VM with one seed, and every run was correct. After also has the [key table](#a-tokens-signature).

| The gateway has | The phones' longest pause, s: before | After | The services', ms: before | After |
|---|---|---|---|---|
| One CPU | 20.9, 14.3, 15.3 | 10.2, 10.1, 14.3 | 632, 265, 300 | 260, 240, 331 |
| Two CPUs | 13.7, 9.7, 10.4 | 5.5, **16.8**, 7.8 | 600, 546, 381 | 381, **2,292**, 655 |
| Two CPUs, and the delay line at a higher priority | 9.7, 9.9, 12.2, 9.9 | 8.4, 7.3, 5.2, 7.1 | 332, 309, 498, 381 | 482, 392, 369, 311 |

The bold run was not traced. The old build had one like it, with 14.9 s and 1,655 ms, and the last row had none, so the delay line probably lacked CPU time.
The pacing alone took the first row from 20.2 to 11.9 s, and a share of a third gave 12.8 s (one run each). So the quarter stayed. The three rules were not measured one by one.

**Cost.** With a whole core and no other traffic, a separate process that published every 10 ms during the storm waited at most 33, 20 and 29 ms, instead of 19, 19 and 11. The benchmark's services paused for 226 to 259 ms instead of 147 to 217 there,
and for 224 to 308 instead of 265 to 275 with traffic. Their pause follows the generator's own delay ([UNL-44](bugs/bug-UNL-44-services-wait-behind-their-own-phones.md)).

**The generator is a second limit.** On workers, the phones of hot topics run at idle priority, and so do their handshakes. With nine hosts and two workers on two CPUs, they paused for 13 s with the old build and 16 s with the new one, and the new one's trips for 2.4 s.
At normal priority, all phones paused for at most 7.0 and 5.6 s (one run each). Its share of the fleet's figure is unknown.

| Option | Verdict |
|---|---|
| Steps as coroutines on the loop, without a hand-off | Not built. A step can wait 50 ms for the certificate's file, which would then stop the loop. Scheduling and stacks are only 14 µs of a connect |
| A limit on concurrency times the round trip | My first guess, and wrong: the server has none. The generator has one, of 32 connects per process, but only during its setup |

## A token's signature

The aim was to skip the signature of an unchanged token in a resumed session. **A ticket cannot carry that proof.** `crypto/tls` writes its one ticket in the server's first flight, before the token arrives, and has no call for a later one.
A resumed connection gets its next ticket before its token too, and on another gateway than the one that has seen the token.

| Option | Who could make a token pass | Verdict |
|---|---|---|
| Hold the ticket's record back, and encrypt it again with the key of `KeyLogWriter` | The holder of the ticket key, unless a second secret signs the proof | Rejected: that is a record layer of our own, in which one mistake repeats a nonce |
| The token's digest in the session's record | Any node, which is trusted anyway | Rejected: a client without a valid token could cause log entries. It serves only MQTT sessions |
| Gateways tell each other what they have verified | Any node | Rejected: each gateway would hold every phone's digest |
| Verify every signature, with a table of the key's multiples | Only the holder of the signing key, as before | Built in 3167804a, and removed again |
| **Verify every signature with the library** | The same | Kept |

Most of an ECDSA verification multiplies the public key, which is the same for all tokens. That commit replaced it by 32 additions from a table of 765 KiB, once the key had verified 128 tokens.
The curve's arithmetic was `filippo.io/nistec`, the exported copy of the standard library's. The dozen lines of ECDSA around it were ours, so the tests compared them with `crypto/ecdsa`, also at infinity, for an x above the order, and for each range check.

In three alternating profiles of a storm, the signature took 108, 95 and 92 µs before, and 54, 41 and 51 after. That is half of a ticket's gain, but first connects and new tokens get it too, and expiry, bans and a key's removal need no second path.
Tokens with RSA, Ed25519 or another curve gain nothing. OpenSSL clients with TLS 1.2 and 1.3 connected with and without resumption, and a resumed session with a forged token was refused.

**Why it was removed.** A second reader found no mistake in it. But it was a second implementation of the check that authenticates every client, on a public port, for 7% of a reconnect that no whole run could show.
The reason that rules out a TLS implementation of our own applies to it too. The tables below still include it, so today's signature takes about 50 µs more.

## What a reconnect costs now

One of three gateways is killed, and 8,990 phones resume on two cores. A quiet 32-core VM, three runs with new seeds, and all were correct. The first two rows ran side by side, each on its own CPUs.

| Build | A gateway's µs per reconnect | The phones' pause, s: idle | With traffic |
|---|---|---|---|
| 1fd932e1 | 756, 769, 708 | 3.8, 3.9, 3.6 | 5.8, 7.1, 6.5 |
| With the two changes above | 729, 802, 712 | 3.4, 4.4, 3.0 | 5.0, 6.1, 6.1 |
| a17e376f, which also has the [quick takeover](bugs/bug-PRF-1-reconnect-waits-for-a-dead-gateway.md) | 643, 619, 642 | 3.5, 3.6, 3.0 | 4.7, 5.4, 5.5 |

The second row does not show the signature's 48 µs. Page faults alone varied between 17 and 161 µs from run to run on the shared VM, which may hide it. The targets of 450 µs, 2.2 s and 2.7 s are **missed**. One profile of the last row's code, on the shared VM, shows why:

| Part | µs |
|---|---|
| X25519 and ML-KEM in `crypto/tls` | 196 |
| The rest of `crypto/tls`, and its system calls | 75 + 33 |
| Page faults and the collector, for 83 KB of garbage, of which 55 KB are in `crypto/tls` | 122 + 27 |
| The token: its signature, and its JSON and claims | 42 + 27 |
| The MQTT session | 67 |
| Writes to the client and to peers | 46 |
| Accepts, polls, the loop, goroutines and the rest | 96 |

So `crypto/tls` takes about 400 µs with its share of the garbage, and 450 would leave 50 for everything else. The faults are those of a young process whose heap grows. With `GOGC=100` they took 72 µs and the collector 68, which is no gain.
A parser of the claims in one pass might save 15 µs, and was not built: its exact handling of names protects the permissions.

An independent model reviewer had prototyped these options, and measured them in three rounds. They were **not taken**.

| Option | Gain | Reason |
|---|---|---|
| TLS 1.3 handshakes and records on the loop, in about 600 lines | 21% of the CPU time and 28% of the pause; 135 instead of 220 MB of live heap | A TLS implementation of our own is not worth its risk on a public port |
| CIRCL's X25519 and ML-KEM | A further 15%: 91 instead of 204 µs | `crypto/tls` accepts no other implementation, so it needs the first row |
| The token's digest in the ticket | A further 12% | It needs the first row, and the ticket key would authenticate clients |
| A runtime whose collector yields after 150 µs | Mixed: a steady p99 of 21 against 140 ms, and of 17 against 3.6 | `go install` would lack the patch |
| No `SO_LINGER` per delivery | 4% of a gateway's steady work | K33 would return |
