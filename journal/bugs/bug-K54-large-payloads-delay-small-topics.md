# K54: large payloads delay small topics

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestLargeMessagesDelayNoSmallTopic` in `internal/testing/sim`
- **Known issue:** A large message delays the small topics that share its links, by its transmission time on each hop: about 200 ms for 1 MiB at 100 Mbit/s.

From the project's earlier records. In the test, two messages of 1 MiB per second raise the p99 of twelve small topics from below 5 ms to 187 ms with the first seed, and to at least 43 ms with 30 seeds, on links of 100 Mbit/s.

**Cause.** A link is one ordered stream of whole frames. A fix must split large frames and interleave other shards' frames, which changes the peer protocol and the order on which routes and the finalization rely.

**Trial.** To find what splitting could gain, the test's client sent each MiB as 64 messages of 16 KiB. No fix was built.

| Parts, five seeds | p99 of the small topics, against a limit of 25 ms |
|---|---|
| All at once, or at the link's rate | 44 to 51 ms |
| At a third of the link's rate | 5 to 6 ms |

So splitting alone misses the limit. The senders must also interleave or pace the parts below a link's rate, which they do not know.

**On a fast network** the delay is a few milliseconds. With `large-messages.toml` at 0.25, the small topics' p99 was 2.3, 2.3 and 2.2 ms on plain loopback. On a busy machine, with one token bucket of 10 Gbit/s
for the traffic of all hosts and clients together, it was 4.8 and 9.5 ms, against 0.4 and 3.4 without the large messages. A link of 10 Gbit/s per host lies between the two, and was not run.
