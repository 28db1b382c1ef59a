# UNL-46: wide filters at their limit pause for over 2 s after a kill

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestWideFiltersAtTheirLimitContinueAfterAKill` in `internal/testing/sim`
- **Known issue:** If a gateway with about 3,000 wide subscriptions dies, they pause for 2 to 5 s, and for 22 s more if publishers saturate the cluster. A new wide MQTT subscription also takes a log entry on every shard: 9,000 within 15 s delayed deliveries by up to 32 s without a fault, which has no test. Use shard keys.

From the project's earlier records ([wildcards.md](../wildcards.md)).

**Cause.** Each wide filter opens a feed on every shard again, which takes about 2 ms of CPU time with 1,024 shards. The limits admit more filters than a node can open in 2 s.

**The test** is scaled down, since 3 million feeds take minutes in the simulator. It has 3,000 filters and 64 shards, on slow cores that are charged for the bytes that they read. A lower limit would need another test.

**Proposed fix,** not tried. A limit of 1,500 filters per node would pause for about 1.1 s, and admit half as many.

**Attempt, which failed.** Moving up to four wide feeds per step instead of one changed nothing. Those runs killed a node 3 s after 9,000 sessions had subscribed, at 600 per second, which is harder than the earlier case.
The last sessions had not resumed after 12 s in any of 16 runs, with or without the change, or with 9bf675b9. In a profile, opening the feeds and their answers took 21% of the nodes' CPU time, and the restarted node's snapshots 9%.
Half of the CONNACKs took over 3 s, before any feed was opened. So cheaper feeds alone cannot reach 2 s.

## Packed spans and prefetched lookups

This fixed a part. The real runs had three hosts of one node on six shared CPUs, and 9,000 MQTT sessions on `phone/N/#`. Before the change, a run with a pause of 3.7 s had a profile of the survivors' first 4 s with these parts.

| Part | Share | Change |
|---|---|---|
| A broker opens the feeds | 19%, of which 10% were cache misses in two hash tables per shard | One pass prefetches the buckets of all shards. |
| A gateway applies the answers and the watermarks | 13% | None |
| System calls | 11% | A span takes 3 to about 10 bytes instead of 22, in the SDK's resume and between hosts |

A resume moved its cursors three times, which is 68 KB with 1,024 shards. With offsets of three bytes, it is now about 18 KB, and watermarks shrink alike.
In the simulator, 1,500 filters pause for 1.55 s instead of 4.95 s, which `TestWideFiltersContinueOnABusyGatewayAfterAKill` now asserts. 3,000 pause for 3.1 s.

**Real processes showed no gain beyond the noise.** These runs alternated, at a load average of 40 to 50, and killed the node 50 s after the last SUBSCRIBE. None lost a message.

| Build | Longest delivery | Opening the feeds | Packing |
|---|---|---|---|
| Before | 2.02 and 2.96 s | 14.8 and 11.6% | |
| After | 2.24 and 2.03 s | 10.6 and 11.3% | 3.0 and 2.7% |

**Cost.** Packing and unpacking 1,024 spans takes 16 to 23 µs (`BenchmarkSpans`). A first codec, of 21 to 35 µs, took 8% of a profile on loopback links without TLS, where the system calls kept their share.
So a link within one host does not pack. No real network was measured.

**Why the earlier attempt's runs never resumed.** This is the likely cause, since a run of the same kind showed it. A new wide MQTT subscription reads the retained messages of each shard with a log entry, and holds that shard's live messages until then.
9,000 SUBSCRIBEs in 15 s took 9.5 million entries, and delayed the phones' deliveries by up to 32 s without any fault. A kill 5 s after the last one made that 35 s or more.
Skipping the shards without a retained match was not tried. A feed's quiet span cannot prove that, since a retained message outlasts its topic's record.
