# DSN-2: two slow hosts stall the shards that they share

- **State:** fixed
- **Test:** `TestTwoSlowHostsInDifferentZonesKeepThePauseLimit` in `internal/testing/sim`

Found by an independent model reviewer of the design, on real processes with capped inputs. The shards with a replica on both hosts paused for 19 to 25 s and publishes failed, in 4 of 4 runs and in 0 of 3 controls.
It fits the 18 s of [PAU-12](bug-PAU-12-two-slow-hosts-on-a-noisy-network.md) on a fleet.

**Causes.**

1. The quarantine kept one host. The first left once it had been idle and fast for 1 s, got its work back, and released the other.
2. A quarantined host got every entry of every shard in one queue, so the few shards that needed it waited behind all others.
3. A candidate discarded the votes that arrived after its campaign's timeout of 50 to 400 ms, so a slow voter could elect nobody (`TestVoteCountsAfterTheCampaignsTimeout`).
4. A new leader sent up to 256 KiB of old entries to each follower without asking, also to the slow ones.

**Fix.** Up to a quarter of the hosts stay quarantined, and a follower that no quorum needs is [held back](../held-back-followers.md) while its link has a backlog. That entry has the trials and the figures.

**The test** requires 2 s of the shards with a fast majority, 5 s of the others, and no failed publish. `TestFiveOfManyHostsBecomeSlowInAllZones` does so with 5 of 36 hosts.

**On real processes,** the reviewer's script paused for 1.2, 1.7 and 2.8 s, and its control for 0.5 s. No publish failed. The longest pause came when the second host became slow.
The script does not say which shards paused, and it fails above 2 s for any. So it still fails in some runs, probably for the shards that go at the slow hosts' speed. At b44cb1f3 it paused for 1.2, 1.5 and 2.1 s, and with [DSN-1d](bug-DSN-1d-proxies-overload-the-survivors.md)'s fix for 0.7, 1.5 and 1.6 s.
The shards on both hosts were indeed the slow ones. That remainder is [DSN-2b](bug-DSN-2b-shards-of-two-slow-hosts-can-collapse.md).

**Cost.** A follower that is held back counts as missing in `status` and `safe-to-stop` (`TestHeldBackReplicasCountAsMissing`), and a further failure in its shard waits for its catch-up.
