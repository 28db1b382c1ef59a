# The baseline

The tag `baseline` is commit `c4897ce61abce6125c0b787aa5ad834dc1e4ac3c`, the first that ran end to end. To measure it, build its
`hivelane` and pass it to today's benchmark as `--hivelane-binary`.

**It has a start-up bug**, fixed in `9d2b6dd`: a gateway that starts with the brokers can stay in discovery forever. Separate
gateways failed that way twice in a row for `peak.toml`. Use `--combined 6`, which is the default for `backend.toml`.

All runs: 6 server cores of a 32-core AMD EPYC VM, 6 nodes with all roles, all correct. p99 is the worst group's.

| Workload | Scale | Publishes/s | Run | p50 (ms) | p99 (ms) |
|---|---|---|---|---|---|
| `backend.toml` | 0.005 | 7,600 | 10 s, once, busy machine | 0.25 | 7.8 |
| `peak.toml` | 0.005 | 7,500 | the same | 0.20 | 3.4 |
| `backend.toml` | 0.13 | 195,000 | 5 s, idle machine | 1.0 to 1.2 | 2.4, 2.6, 6.2 |
| `backend.toml` | 0.17 | 255,000 | the same | 1.7 to 1.9 | 4.3, 4.4, 7.1 |
| `backend.toml` | 0.21 | 315,000 | 4 s, idle machine, 7 generator processes | 1.9 to 2.9 | 4.4, 4.4, 6.3 |

We expected the later work to move the capacity far from here. At a p99 of 5 ms it did not: commit `3ffeb8e`, alternating with
the last row, had 3.7, 5.0 and 7.1 ms at scale 0.24, so at most 15% more. An early build saturated near 230,000 publishes/s, but
that was measured with 3 brokers and 3 gateways, on memory that the hypervisor had not yet backed, and beside 26 spinning generator
processes. The baseline gains from the correction of those three too. Its saturation point was not measured under today's
conditions; the current version holds 494,000 publishes/s at a p99 of 10 to 13 ms.
