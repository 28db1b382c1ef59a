# The fixes since 8b2de0e: cost, checks and the manual's contradictions

## Speed

8b2de0e and 18ba587 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. Each used its own benchmark and SDK. Cells have the median and the range.

```sh
bin/hivelane-bench run bench/workloads/backend.toml --scale=0.2 --hosts=3 --warmup-s=2 --duration-s=8
bin/hivelane-bench run bench/workloads/backend.toml --scale=0.6 --hosts=3 --warmup-s=2 --duration-s=5
bin/hivelane-bench run bench/workloads/peak.toml --scale=0.04 --server-cores=20 --warmup-s=1 --drain-s=10 --p99-limit=surge_phones=50 --duration-s=8 --mqtt --tls
```

| Case | Figure | 8b2de0e | 18ba587 |
|---|---|---|---|
| 300,000 publishes/s on 6 cores | p50 in ms | 0.82 (0.75 to 0.84) | 0.75 (0.72 to 0.79) |
| | p99 in ms | 2.5 (2.1 to 3.1) | 2.0 (1.9 to 2.3) |
| 900,000/s offered to 6 cores | Thousand publishes/s | 821 (812 to 888) | 780 (740 to 801) |
| | Longest pause in s | 1.1 (0.7 to 1.8) | 2.5 (1.2 to 2.8) |
| MQTT with TLS, 60,000/s on 20 cores | p50 in ms | 0.38 (0.30 to 0.67) | 0.48 (0.46 to 0.54) |
| | p99 in ms | 1.1 (0.90 to 4.6) | 1.1 (1.1 to 2.0) |

Every run was correct. The workloads have no QoS 2, wills, checkpoints or groups, so the costs that those bugs' entries name are not in them.

The difference in the overload did not repeat. These are later comparisons by the same method. That of 5c948be had up to 18% of CPU steal, so it excludes only a large cost.

| Candidate | Figure | 8b2de0e | Candidate |
|---|---|---|---|
| bbe682b, the code of 18ba587; nine runs each | Overload, thousand publishes/s | 708 (653 to 812) | 733 (677 to 827) |
| | Overload, longest pause in s | 1.9 (1.5 to 6.1) | 2.4 (1.3 to 4.5) |
| 5c948be; three runs each | 300,000/s, p50 in ms | 1.7 (1.5 to 1.7) | 1.9 (1.5 to 2.4) |
| | 300,000/s, p99 in ms | 5.2 (4.2 to 13) | 5.2 (4.2 to 8.3) |
| | Overload, thousand publishes/s | 661 (659 to 671) | 638 (492 to 716) |
| | Overload, longest pause in s | 1.5 (1.4 to 5.2) | 1.9 (1.3 to 6.4) |
| | MQTT with TLS, p99 in ms | 20 (7.1 to 75) | 8.6 (2.5 to 50) |

## Checks at 8ab2686

- **Records of 30 minutes at f = 1 and f = 2,** with an independent model tester's checker: no violation in 7.7 and 6.9 million observations. Pauses were not judged.
  Planted violations trigger all 11 rules that were tried, but that of false gaps in only 559 of 736 cases.
- **The simulator.** 48,500 new seeds above 40,000,000 passed at bbe682b, and 12,000 above 41,000,000 at 1624748.
- **An intermittent failure.** In one run of `TestObservability`, `top` lacked two gateways that had just become ready. Readiness needs no catalog, and its list of nodes is cached; which of the two applied is not traced.
  The test now waits until they are listed, and has the same assertions.

## Checks at 18ba587

- **The reproductions of 8b2de0e,** without the soak and the controls: 85 of 86 scripts exit with 0, and `client_library_faults.py` (K12) with 1.
- **The simulator.** One of 31,000 new seeds above 30,000,000 failed, which is [SIM-2](bugs/bug-SIM-2-idle-follower-stays-behind.md).
- **200 seeds of each scenario,** at c1faf43 and for at most 40 s each: 142 tests passed, and 63 did not finish. Three failed in one seed each: `TestCappedBrokerOnABusyMachine` (26, PAU-2),
  `TestHostRestartsOnANetworkThatWasAlwaysDistant` (109, PAU-5), and the precondition of `TestPreemptedGatewayRejectsNoPhone` (186, as on 8b2de0e).
- **A record of 30 minutes at f = 2,** at 54ced43, with HTTP and a corrected checker: no loss in 6.9 million observations. Its 11 reports are repeated or late deliveries, and the three that were read are
  [RCD-2c](bugs/bug-RCD-2c-retained-after-a-repeated-absence.md). Pauses were not judged. The run at f = 1 was at 847fbe7, and lost nothing either.
- **An intermittent failure.** `TestIdleConnectionHoldsNoBuffer` failed in 10 of 300 runs on a busy machine, because it measured the heap before the loop had released its last chunk. It now waits for that, with the same limit.

## Checks at b8ce19a

- **The reproductions of 8b2de0e.** 86 of 87 scripts and all 82 controls exit with 0. `client_library_faults.py` shows K12. Those of STR-9 and RST-6 were adapted as their entries say, the upgrade started from 8b2de0e, and the soak lasted 2 minutes.
- **The simulator.** One of 28,000 new seeds failed, which is [SIM-1](bugs/bug-SIM-1-marker-as-confirmed-position.md).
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
