# Retention by topic

## Problem

One window for everything: locations that are stale after 30 s cost 20 times their memory in a cluster that keeps trips for 10 minutes.

## Where short-lived messages are stored

| Option | Verdict |
|---|---|
| One stream per retention | Not built. It frees everything, but a filter's cursor is one offset per shard, in a released client protocol. A changed rule would also split a topic's back links over streams. |
| A time per message, checked on reads | Not built: it frees nothing, and adds bytes to each publish. |
| **A purge whose offset advances** | Chosen. A rule samples the stream's end ten times per retention, so a publish does nothing for it. Each message's header stays for the whole window, and a rule cannot lengthen the window. |

Rules travel in the brokers' table, and each leader proposes them when its shard's version is older. A re-created group thus needs no special case.
Each advance counts as a purge, so a backfill never copies erased contents to a replica that would still serve them. The simulator does not reach that race: 20 seeds passed without the count.
A publisher stays charged for the headers, or a client with tiny messages could fill a broker while it held almost no charge.

The most specific rule is not defined for `a/+` and `+/b`, so the shortest applies. Under that, `#` 30 s would silently override `trip/#` 10 minutes, so `set` refuses such a pair.

## What failed

| Fault | Fix |
|---|---|
| As for a purge, a scan ended at each removed match. `trip/#` read 4,000 messages/s, with 132,689 gap notices for 163,485 messages. | One notice covers a result's removed matches: all 190,475 messages in 2.0 s, with 1,518 notices. |
| A reader from the earliest message skips what a rule has expired. If it waited longer than the rule for a shard's first scan, that silently included new messages. | The result names the rule's retention, and the gateway compares its wait. |
| Word-aligned extents kept two words of most headers. | Extents end at the byte: 475-485 MiB resident became 445-451. |

## Results

`hivelane dev` with 3 brokers that each hold every shard, on a shared 32-core machine with a load average of 50 to 200. One client published 40,000 messages of 200 B
per second to 4,000 topics, 20 locations for each trip status. One run each; the ranges cover the brokers.

| Resident MiB per broker | 20 s | 40 s | 60 s | 100 s |
|---|---|---|---|---|
| No rule | 250-259 | 422-431 | 591-602 | 933-943 |
| Locations for 30 s | 252-263 | 383-388 | 397-406 | 445-451 |

After the rule's 30 s, memory grows by 1.0 MiB/s instead of 8.5. A full 10 minutes was not run. A rule of 5 s on the first cluster took it to 430-436 MiB resident within 12 s.
The broker then counted 127 MiB as used; the rest is the Go heap's headroom and free chunks, under a limit of 25 GiB. The brokers' CPU time was 7% higher with the rule, and 3% to 10% in two earlier pairs.

Without rules, `BenchmarkApply` with 20,000 topics took a median of 394 ns before and 401 ns after, in six alternating runs that ranged from 316 to 426. `retention set` takes 30 to 60 ms.
