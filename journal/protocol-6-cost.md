# The cost of peer protocol 6

## Problem

The changes behind peer protocol 6 were written on a busy machine, so their cost at the published capacity was unknown.

## Method

The release d4d5e483 alternated with commit 9f7186df on a 32-core AMD EPYC virtual machine that ran nothing else. Both were built with `make build`,
and both got the generator of 9f7186df. The newer one saved its `state`, the default.

```sh
run() { bin/hivelane-bench run bench/workloads/backend.toml --hivelane-binary="$BINARY" "$@"; }
for scale in 0.235 0.26; do run --scale=$scale --hosts=3 --warmup-s=2 --duration-s=8 --drain-s=5; done
run --scale=0.001 --warmup-s=1 --duration-s=3
```

## Results

Each cell has the three rounds in order, in ms. Every run was correct, and no request failed.

| Publishes/s | Commit | p50 | p99 | Longest pause | Calibration loop before the run |
|---|---|---|---|---|---|
| 352,000 | d4d5e483 | 2.7, 2.3, 1.1 | 11, 7.1, 3.6 | 74, 49, 29 | 66, 67, 35 |
| | 9f7186df | 2.2, 1.1, 1.4 | 10, 7.5, 5.2 | 97, 59, 55 | 49, 45, 52 |
| 390,000 | d4d5e483 | 5.2, 3.9, 1.3 | 45, 16, 4.7 | 135, 173, 43 | 63, 68, 42 |
| | 9f7186df | 4.9, 1.7, 1.4 | 19, 8.2, 5.4 | 134, 105, 70 | 74, 49, 44 |
| 1,500 | d4d5e483 | 0.131, 0.091, 0.099 | 0.42, 0.25, 0.29 | 5.4, 2.9, 2.2 | 59, 67, 44 |
| | 9f7186df | 0.147, 0.088, 0.102 | 1.6, 0.38, 0.65 | 3.4, 3.3, 2.5 | 58, 51, 44 |

Steal was at most 0.9%. The host paused a server core once, for 6.4 ms, and a generator core for up to 20 ms.

- The machine's speed varied more than the commits differ, so these runs neither show nor exclude a cost at capacity. At both high loads, d4d5e483 had
  a p99 under 5 ms in one run of three, and 9f7186df in none. On another machine, 9f7186df had it in [three longer runs of three](saved-state.md#cost-at-capacity) at 352,000.
- At 1,500 publishes/s the median is the same, but the p99 of 9f7186df was higher in every round. [The saver's flushes](gateway-message-path.md#the-p99-at-low-load) raise it slightly.
- Both used 16.9 µs of CPU per publish at 352,000, and 15.2 to 15.3 µs at 390,000. That is six busy cores divided by the rate: it includes spinning, and compares nothing.

No capacity search was run, and no MQTT client.
