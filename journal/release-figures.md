# Measuring the release

`bench/figures/measure` made every run. `docs/performance.md` has the series of dae4ebb. This file has the other ones. 539938e differs from
dae4ebb in one condition of the reply to a backfill request. Latencies are p99 in ms, and every Hivelane run was correct.

## Services, at 539938e

| `backend.toml`, 6 cores | Publishes/s | A fresh VM | A fresh VM after 96 GiB had been written once |
|---|---|---|---|
| Hivelane | 390,000 | 1,988, 3.6, 18 | 5.5, 3.3, 4.8 |
| | 450,000 | 346, 4.4, 6.9 | 4.7, 5.3, 4.6 |
| Baseline | 390,000 | 1,669, 5.2, 659 | 8.4, 5.9, 5.0 |
| | 450,000 | 3,037, 11, 12 | 15, 11, 18 |
| Core NATS | 240,000 | 4.4, 3.9, 12 | 4.8, 3.0, 3.9 |
| | 285,000 | 1,418, 5.8, 6.7 | 5.1, 5.3, 3.9 |
| | 330,000 | 910, 7.5, 11 | 9.5, 7.2, 6.5 |
| JetStream | 15,000 | 37, 11, 4.0 | 13, 8.2, 11 |
| Hivelane, 5 replicas | 270,000 | 2,298, 28, 4.4 | 3.4, 3.9, 4.6 |
| Hivelane, 12 cores | 570,000 | 684, 14, 4.8 | 4.2, 4.5, 5.2 |
| Hivelane, 18 cores | 630,000 | 56, 48, 5.2 | 4.4, 6.1, 4.6 |

The first series had stalls of seconds without steal time, in NATS too. They did not recur once the memory had been written, which points to
the hypervisor's first mapping of pages. The two series ran on different VMs, so that is not proved.

## Capacity searches

`hivelane-bench capacity bench/workloads/backend.toml --scale 0.15`, alternating, at 539938e. Each result passed a run of 60 s.

| Product | Publishes/s | p99 |
|---|---|---|
| Hivelane | 413,000, 413,000, 450,000 | 3.9, 4.6, 4.4 |
| Baseline | 267,000, 243,000, 347,000 | 3.7, 3.7, 4.6 |
| Core NATS | 52,000, 78,000, 103,000 | 2.9, 4.1, 4.6 |

That is four to eight times NATS, and it is not a fair ratio: NATS holds 240,000 publishes/s for 8 s. At 225,000 for 20 s, the generator
collected garbage four times, since the NATS library allocates and the SDK hardly does. Each of six such runs had a second of 17 to 56 ms.
The server's `GOGC` (100, 1000, off), six servers, no system account and a sleeping generator all left p99 at 6.5 to 12 ms. The collections
may not explain the failures at the lowest loads. The published ratio therefore uses runs of 8 s.

The searches were to be repeated at dae4ebb, but that VM's host was overloaded, with up to 18% of steal time. One search ended at
22,000 publishes/s, and the next was stopped near 31,000. No peer ran beside them.

## Other series

| Case | Commit and cores | Result |
|---|---|---|
| `peak.toml` at 0.02, surge topics | 539938e, 32 | 4.8, 4.2, 5.1; baseline 4.6, 4.0, 22 |
| `peak.toml` at 0.1, small topics | 539938e, 32 | 3.0, 3.6, 2.5; baseline 2.6, 3.5, 3.3 |
| `hot-overload.toml`, small topics | 539938e, 32; dae4ebb, 14 | 1.1, 1.5, 0.8; 0.7, 0.8, 0.7 |
| A kill: the pause | 539938e, 32; dae4ebb, 14 | 87, 77, 150; 97, 115, 140 |
| A kill: the repair's worst second | 539938e, 32; dae4ebb, 14 | 15, 19, 51; 56, 34, 32 |
| An expiring window, p99.9 | 539938e, 32 | 17; baseline 28 |
| MQTT at twice the rates: native, QoS 0, QoS 1 | 539938e, 32 | 6.0, 6.4, 8.5; then 55, 5.6, 34 |

The first series of dae4ebb was confined to 14 cores by mistake. Its sections for 20 server cores were refused and then run on all 32.
