# Real phones in the benchmark

## Problem

Every published run had clean sessions without wills, and plain subscriptions instead of consumer groups. A model reviewer estimated that three million phones with sessions and wills would add
400,000 to 660,000 log entries per second, and a stress test saw thousands of wills for phones that were reconnecting. The benchmark could show neither.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Several subscriptions on one phone | A group with `phones_of` adds one to the phones of other groups, so each keeps its own latency and audit | One group of 3 million phones. Those on trips would share generator processes with the largest fan-outs, which [distorts their latency](benchmark-generator.md) |
| A driver's publishes | On a second real phone without subscriptions, as in `peak.toml` | On the subscribing phone. Its offline time would count as the rider's pause |
| Resume | By the session alone | A new SUBSCRIBE with `after`, which would hide a session that has lost its cursor |
| Tokens | One subject per phone, signed in the generator | One shared token. Limits and memory are per subject |
| Who reads the wills | Each process reads those of its own phones, so one clock times both sides | One reader, whose verdicts would depend on the workers' clocks |
| Which connection a will is for | Its payload has the number of the CONNECT | Matching by time, which cannot tell a late will from the next one |
| Order in a consumer group | By the members' receipt times, and by position within the clock error | By fencing token. That trusts the server, and misses a successor that overtakes its predecessor |
| Log entries | The brokers' counters at both ends and before each fault | A scrape per second, which interrupts the event loops |

A will is permitted, required or false, and the margins are in [workloads.md](../docs/workloads.md#real_phones). Between the delay and the margin the audit accepts both outcomes.
Around a server fault that span is 47 s, so `real-phones-failover.toml` requires a will only of the phones that stay away for 60 s.

**Wrong guesses.**

- The first version required every will within 2 s of its time. Then the whole machine stalled for 5 s in page faults, three phones returned before their overdue wills, and the run was "incorrect".
  The margin now grows with the longest latency, so such a run only fails its pause limit.
- That latency was first added to the 47 s. A pause of 4 s then left a run with 224 wills and none required. The larger of the two now applies.
- Wills of phones that dialed in time were first counted as a handshake backlog. The first 50 were of phones that had not noticed a silent host. The count now covers both.

## Planted faults

| Check | Fault |
|---|---|
| Missing, early and repeated wills | 20 histories in `audit`, and a fake server under the whole generator |
| Lost sessions and false wills | Real servers with `--max-session-expiry 1s` |
| Stray messages | Packets of another phone's topic |
| Consumer groups | Skipped, overtaken and renumbered messages in `audit`; a fake server that drops and repeats |
| Wildcards | A fake server that drops each phone's first message |

## First runs

All servers shared one core of a busy machine, with 32 shards, so these runs say nothing about capacity. Each ran once. None lost a message or a session, or had a false or missing will, apart from the stalled one above.

| Run | Phones | Publishes/s | Log entries/s | Pause of services, groups, phones |
|---|---|---|---|---|
| `real-phones.toml`, d4d5e483 with `--no-shard-keys` | 1,700 | 752 | 1,257 | 0.03, 0.03, 0.04 s |
| `real-phones.toml`, with shard keys and before any change to the sessions' renewals | 1,700 | 752 | 1,262 | 0.02, 0.03, 0.04 s |
| `real-phones-failover.toml`, 429 wills of which 72 were required | 3,400 | about 1,530 | 2,926 | 0.94, 0.94, 4.6 s |
| One of three gateways is killed, and 224 phones reconnect | 680 | | | 0.05, 1.07, 1.43 s |
| The same with 1,121 | 3,400 | | | 0.08, 1.15, 2.73 s |

The phones' pause includes their own wait of 1 s, and grows with the handshakes per core. The 120 groups do not scale down, so their entries are a large part of these counts.
A further run had eight faults of all kinds in 95 s, far more reconnects, and trips of 30 s. It was correct too.
