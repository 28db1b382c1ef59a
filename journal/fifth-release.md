# The fixes since 8b2de0e: cost, checks and the manual's contradictions

## Speed

8b2de0e and 600bede ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. Each used its own benchmark and SDK. Cells have the median and the range.

```sh
bin/hivelane-bench run bench/workloads/backend.toml --scale=0.2 --hosts=3 --warmup-s=2 --duration-s=8
bin/hivelane-bench run bench/workloads/backend.toml --scale=0.6 --hosts=3 --warmup-s=2 --duration-s=5
bin/hivelane-bench run bench/workloads/peak.toml --scale=0.04 --server-cores=20 --warmup-s=1 --drain-s=10 --p99-limit=surge_phones=50 --duration-s=8 --mqtt --tls
```

| Case | Figure | 8b2de0e | 600bede |
|---|---|---|---|
| 300,000 publishes/s on 6 cores | p50 in ms | 0.75 (0.74 to 0.98) | 0.82 (0.76 to 0.83) |
| | p99 in ms | 2.2 (1.9 to 2.9) | 2.3 (2.2 to 2.5) |
| 900,000/s offered to 6 cores | Thousand publishes/s | 842 (813 to 904) | 865 (811 to 867) |
| | Failed requests | 14,617 (0 to 14,701) | 0 (0 to 96,977) |
| MQTT with TLS, 60,000/s on 20 cores | p50 in ms | 0.38 (0.35 to 0.50) | 0.41 (0.40 to 0.50) |
| | p99 in ms | 1.1 (0.97 to 1.1) | 1.1 (1.0 to 1.2) |

Every run was correct, and each median lies within the range of 8b2de0e. These workloads have no QoS 2, wills, checkpoints or groups, so the costs that those bugs' entries name are not in them.

## Checks at b8ce19a

- **The reproductions of 8b2de0e.** 86 of 87 scripts and all 82 controls exit with 0. `client_library_faults.py` shows K12. Those of STR-9 and RST-6 were adapted as their entries say, the upgrade started from 8b2de0e, and the soak lasted 2 minutes.
- **The simulator.** One of 28,000 new seeds failed, which is [SIM-1](bug-SIM-1-marker-as-confirmed-position.md).
- **An independent model tester's record,** for 30 minutes each at f = 1 and f = 2, with 18 kinds of random fault on a busy machine. Each had about 1.7 million publishes from SDK and MQTT clients, with wills, checkpoints and groups.
  Its checker found no loss, duplicate or reordering. Pauses were not judged. It did report the following, which look like its own errors; the runs were not repeated with a corrected checker.

| Report | Count | What the saved traces show |
|---|---|---|
| A will while connected | 20 and 5 | In all six, the client's next reads end with EOF, five of them at a host's SIGTERM. The checker dates an answer when it reads it, after a sleep |
| A false gap | 5 at f = 1 | In all four, a new checkpoint or group started at the oldest message of a full window, and a fault delayed it for 4 to 5 s. The checker permits no expiry that soon after a start |

## Contradictions in the manual

Where two pages of 8b2de0e disagreed, these were settled in favor of the weaker one, which describes the design.

| Subject | What holds |
|---|---|
| Early removal | Retention rules and Message Expiry remove messages too, not only purges |
| Refusals in an outage | A gateway refuses after 3 s without a leader; only the SDK itself refuses nothing |
| The pause after a kill | It grows with the broker's memory |
| A damaged disk | An unreadable `identity.json` stops the start |
| Without the catalog | Bans and safe stops wait too |
| `/readyz` | A ready host stays ready after another fails; `safe-to-stop` judges the next stop |
| Who is refused at a limit | Everyone at a full broker, or at a gateway's connection limit |
