# Conditional publish

**Problem.** In a ride-hailing backend built on d4d5e483, two dispatchers that read a trip and then published both assigned it in 300 and 297 of 300 races.
`ReadRetained` of one topic read every shard, at 315 to 609 reads/s. So the application still needed Redis.

**Decision.** The version is the position of the topic's retained message. The condition and the read are both log entries (`topic/condition.go`).

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is compared | The retained message | The topic's head: an idle topic is forgotten, so "no message yet" becomes true again after about 14 minutes |
| What a conflict stores | A run with creation 0 in the producer's record, so snapshots and inheritance carry it without a new format | Nothing: a delayed copy of a refused "if absent" succeeds once the message is removed |
| How a read is served | A new record operation | The leader's state, which lags an acknowledgment by up to 20 ms; `RecordGetRetained`, which creates a topic for each miss |
| How a producer holds the condition | As its first header, with a flag that the previous release's gateway refuses | A field, which would enlarge every unresolved publish |
| An MQTT conflict with DUP | 0x80 | 0x83: a winner whose PUBACK was lost would be told that it had lost. With a `counter` the shard may have forgotten the first copy, so that gets 0x80 too. At first a QoS 2 receipt was trusted, but a tester's client that repeated twice after its PUBREL got 0x83 for its own win, in 56 of 60 cases |

**What failed.** The first encoding marked the log entry by a bit of its publish flags. The previous release ignores unknown bits there, so the same bytes
meant different things to the two, and the test that compares their digests failed. The entry now has an escape in place of the topic's size, which that release rejects.

**Almost missed.** The HTTP port had relied on browsers sending `Origin`, which they omit in a same-origin `GET`. Without credentials, a read now checks `Host`.

**Checks.** `TestEachVersionHasOneSuccessorThroughFaults` races two SDK writers, one over HTTP and one over MQTT on each of 12 topics, while both gateways and a broker are killed and another is paused. Nine runs
each had about 2,000 successes and 4,000 conflicts. It failed when the condition was deliberately checked before the search for a duplicate.

**Cost.** An ordinary publish gains a few branches and no allocation. On a machine with a load average near 60, alternating runs took, in ns per publish:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkApply`, 20,000 topics, batches of 32 | 280, 303, 315 | 277, 343, 321 |
| Ingress's `BenchmarkPublish` | 160, 205, 143, 147, 238 | 159, 160, 161, 193, 453 |

That noise would hide a cost of several percent.

**Throughput.** `experiments/retained` checks every answer. Its first run, on 6 cores of a busy VM, made 304,000 conditional publishes/s and 406,000 reads/s, against targets of 250,000.
A third of the servers' time was the binary search in a shard's retained messages, so a map now finds them. One later run there, without an optimization profile, had 285,000 and 532,000;
the map's own gain was not measured in alternation. An idle VM had 549,000 and 1,050,000 at 48ff229d; [the manual](../docs/performance.md#retained-state-and-history-retained) has the current figures.

**Not done.** The simulator and `verify` do not check them for linearizability. The race uses no credentials and no QoS 2.
