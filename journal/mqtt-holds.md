# A gateway holds its sessions and wills

## Problem

Each connection renewed its session about once a minute and its will every 10 s, and saved its cursors alone. For 3 million phones that is
398,000 log entries/s while they are idle, and 641,000 with one delivery per 10 s, beside 1.5 million publishes/s. The benchmarks had
clean sessions without wills, and never showed it. And when a gateway's phones all reconnected, their delayed wills reported its handshake backlog as absent drivers.

## Design

A record can name a **hold**: a gateway's node ID and a serial. It then does not expire, and its time to live starts when the hold ends.
The code says *holder*, because a record's *owner* is already the principal that is charged for it.

| Part | Rule |
|---|---|
| Keepalive | Every 2 s to each shard with a hold, and again after a failure, with a backoff of up to 200 ms. It is a proposal that the leader answers itself, so it finds the leader, takes a proxy and gets a relayed result like any other. |
| Digest | The answer is a hash of the gateway's active holds on that shard. The gateway compares it with its own. |
| `HolderLost` | The leader proposes it after 10 s of log time without a keepalive, for 512 holds per entry. It spares a record that was written or reclaimed in the last 10 s. |
| `Reclaim` | Follows two different digests in a row. It lists the gateway's holds, restores the lapsed ones that are not due, ends the unlisted ones, and returns the missing ones. |
| Guard | A connection stops 135 s after its shard last confirmed it. Once its will is unconfirmed for 10 s, a publish on the will's topic first reads the will. |
| Saves | The sessions of one shard are examined at the same instant, and their swaps share an entry. A swap that fails there, or a batch that would grow on a full broker, is repeated alone. |
| Upgrade | The first renewal after `finalize` writes the hold, on the condition of the record's version. No connection closes. |

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How a gateway learns of a change | A digest of the set | A counter per shard that a loss and a takeover raise. It reports only the events that someone thought of. A lease also removed each record whose release had failed, or whose creation arrived late; with a counter those would stay for as long as the gateway lives. |
| What a loss spares | Whatever is younger than the timeout | A log index in the command. The age needs no field, and also covers a write just before the leader's decision. |
| The keepalive's frame | A proposal per shard: 512/s per gateway with 1,024 shards | One frame per leader needs its own proxying and relaying. Not built. |
| When a storm's wills are postponed | Afterwards, by a second write for the first tenth | Only those after the detection: a tenth of the wills would still be false. Holding each will back for a second would lose its delay in a crash. |

## Measurements

**Entries.** The deterministic harness, with 6.5 sessions per gateway and shard, as in a fleet of 450 gateways and 1,024 shards. Each session has a delayed will. The rates are scaled to 3 million.

| Session | Idle, with renewals | Idle | One delivery per 10 s, with renewals | One delivery per 10 s |
|---|---|---|---|---|
| Expiry 10 minutes, one topic | 398,000 | 256 | 641,000 | 46,200 |
| The same with a keyed wildcard instead | | 1,920 | | |
| Expiry 2 hours, one topic | 399,000 | 1,920 | 646,000 | 46,200 |
| Expiry 2 hours, a wildcard and two topics | | 5,260 | | 46,200 |

Holds alone give the idle column, and batches turn one save per session, 300,000/s, into one per gateway and shard. The columns with holds count the gateways' commands.
The shards add their comparisons of replicas, at most about 200/s in all. What remains when idle is one batched save per 30 minutes, and 1,670/s for each pin of a session.
So the last row missed the aim of 3,000, until the pins were aligned as the saves are.

**Pins.** A pin is now renewed at the ends of its own shard's periods, and the pins of one instant share two entries: one for topics, in the batch of the saves, and one for filters.
The last row then has **705** and 46,600. Letting renewals linger instead was not built: a gateway renews 11 pins per second over 1,024 shards, so even a minute would join fewer than two.

After 41f1ee7c, a second gateway with 26 sessions of the last row on 4 shards added 21 entries in an idle hour, and 241 in 10 busy minutes. Scaled, that is 670 and 46,300.

**Real processes,** `real-phones.toml` at scale 0.001 with 32 shards and one gateway, alternating: 3,742, 3,787 and 3,807 entries/s before, and 3,126, 3,124 and 3,126 after.
That is 0.22 per phone. The rest are publishes and the heartbeats of groups. The CPU time did not change measurably at that size: 0.48 to 0.50 cores against 0.48 to 0.53.

**Faults.** The same clients on five hosts for 190 s, while brokers and gateways were killed, paused and isolated for 8 to 15 s, and a host was killed:
3,345 broken connections, 332 wills of which 102 were required, and no missing, false or duplicate will, lost session or lost message. One run.

**Upgrade.** 400 connections with wills stayed open during `finalize` of a cluster that d4d5e483 had created: 45 entries/s before, 0.35 after, and no will. Then one gateway was killed, and another
paused for 20 s. The wills without a delay came after 10.8 s. Those with 5 s came after 45.6 s for the dead gateway, and never for the paused one, which kept these connections.

**Storms.** All TLS connections of one gateway break, with a Will Delay of 5 s and a connect timeout of 3 s. Three cores ran the clients and the servers, and the builds alternated.

| Connections | Before: wills, and the last reconnect | After |
|---|---|---|
| 7,000 | 3,385 in 7.8 s; 3,879 in 11.8 s; 4,235 in 11.4 s | 0 in 7.3 s; 0 in 16.0 s; 0 in 7.0 s |
| 12,000 | 8,214 in 20 s; 8,255 in 24 s; 9,865, with phones still away after 45 s | 0 in 19 s; 4,651 in 41 s; one run did not end within 100 s |

The postponement is fixed, so a backlog that outlasts it still publishes wills. It does not shorten the backlog.

The rule also missed the phones that had left a healthy gateway just before another one's death, and then met its backlog: 105 such wills in one run with 8,400 reconnects.
[Serving the newest handshake first](handshakes.md#classes) left 11. A gateway now postpones each will that becomes due while it has a backlog. Repeating that for as long as
the backlog lasts was not built: a flood of handshakes, which needs no token, could then withhold all wills.

## What went wrong

- The keepalives first counted as demand in the gateway's publish windows, and all left at once. With 1,024 shards that is the whole burst that an idle gateway admits. They now cost nothing and leave in eight steps.
- A failed keepalive was not repeated, since several more fit the timeout. After a pause none does: the first one leaves on links that the brokers have closed, and the next came 2 s later.
  A pause of 7.6 s published 40 of 40 wills, after the gateway had resumed. The eight steps left 5 of 40, those of the first step, and added a fault: a late timer ran one step,
  so repeated pauses added up. Now the steps follow the clock, and any failure is repeated. A repetition at each new link would have missed refusals and lost results.
  A longer timeout would delay every true will. The 2 s between keepalives still count as silence, so a pause of 8 to 10 s can publish wills.
  So can pauses in quick succession: they degrade the gateway, which then closes connections.
- The first storm rule counted every close. Twenty clients that reconnected in a loop then postponed all wills of their gateway. Only connections older than a second count now.
- Renewals had side effects. They replaced an inherited record, whose session a resume would end; extended the QoS 2 receipts; freed the padding of a finished burst; and saved
  the watermarks of confined wildcards. `needsPeriodicSave` now names each of these reasons.

## Costs

- Any will follows its gateway's death after 10 s. With a short keepalive it was 6 s. Each new leader of the will's shard restarts that time.
- The record of an idle session is old, so a resume after its gateway's death writes its pins at once instead of within 30 s.
