# LAT10-1: a client that connected over 16 times per second still got a false PUBACK after two power cuts

- **State:** fixed
- **Test:** `TestSessionThatOutrunsTheSkipGetsNoFalsePuback` in `internal/gateway/mqtt`

An independent model tester of [REC10-2](bug-REC10-2-second-power-cut-fakes-a-puback.md)'s fix opened a connection per publish, up to 100 times per second, and killed all hosts twice. In 2 of 2 runs, 8 and 2 acknowledged publishes were never stored.

**Cause.** Such a client uses more ranges of counters between two starts than the second start skips. Each connection began at its range's first counter, so the one that reused the last forgotten range got that connection's outcomes.

**Fix.** A connection starts at an offset in its range that depends on the generation of the session's shard. A reused range then has other counters, for which the topic's shard answers that the outcome is unknown. Two generations have the same offset only if they are a multiple of 2^18 s apart.

The tester's script then lost none of 108,000 publishes in two runs, and its control and REC10-2's script passed. 110 and 139 publishes failed visibly, which is [REC10-2b](bug-REC10-2b-skip-repeats-after-two-hours.md).

**Cost.** A connection has three quarters of its 2^40 counters or more. No format changes.
