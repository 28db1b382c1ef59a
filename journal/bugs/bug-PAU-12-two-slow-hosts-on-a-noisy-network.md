# PAU-12: two slow hosts on a noisy network pause for over 2 s

- **State:** open
- **Test:** `TestTwoSlowHostsOnANoisyNetworkAtASlowSeed` in `internal/testing/sim`
- **Known issue:** If two of 16 broker hosts become slow within 4 s, on a network with 20 ms of jitter, delivery pauses for up to 2.8 s in a quarter of the simulated runs. On a fleet with 36 broker hosts and a million phones, two starved hosts delayed messages by up to 18 s.

`TestTwoOfManyHostsAreSlowOnANoisyNetwork` runs seed 1. Of seeds 1 to 16, four exceed 2 s: 2 with 2.79 s, 4 with 2.24 s, 7 with 2.40 s and 11 with 2.75 s.
The expected failure searches seeds 2 to 32 for the first such pause. It fails if there is none, or if one exceeds 4 s.
The same scenario paused for 7 to 11 s before [the rule for outliers](../where-the-time-goes.md#slow-hosts-passed-for-an-overload). The remaining pauses were not traced.

**On a fleet.** [The release's run](../where-the-time-goes.md#why-the-releases-run-paused) had the 18 s. The test does not reproduce a delay of that length.
