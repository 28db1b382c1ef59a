# DSN-2: two slow hosts stall the shards that they share

- **State:** open
- **Test:** `TestTwoSlowHostsInDifferentZonesKeepThePauseLimit` in `internal/testing/sim`
- **Known issue:** If two broker hosts in different zones become slow, the shards with a replica on both pause for 19 to 25 s, and publishes fail.

Found by an independent model reviewer of the design, on real processes with capped CPUs. It showed in 4 of 4 runs, and in 0 of 3 controls.
It fits the 18 s of [PAU-12](bug-PAU-12-two-slow-hosts-on-a-noisy-network.md) on a fleet, whose test has both hosts in one zone.

**Causes.** The quarantine keeps one host: the first leaves once it has been idle and fast for 1 s, gets its work back, and releases the other (`peer/link/quarantine.go`).
And a quarantined host still gets every entry of every shard in one queue (`broker/replica/chains.go`), so the few shards that need it wait behind all others.

**Trials,** with ten simulated seeds each.

| Trial | Longest delivery | Failed publishes |
|---|---|---|
| None | 5.9 to 28.8 s | 540 to 1,950 |
| A quarter of the hosts can keep their quarantine | 2.5 to 30.8 s | 730 to 2,000 |
| A quarantined follower gets nothing while the others form a majority | 5.1 to 17.1 s | 0 to 89 |
| Both | 2.2 to 3.1 s | 0 |

With both, real processes paused for 1.9 to 6.0 s. A suspended follower falls behind, so `status` and `safe-to-stop` would have to count it as missing.

**The test** pauses for 10 s, and for 2.7 s with both trials.
