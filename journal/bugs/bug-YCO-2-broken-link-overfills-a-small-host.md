# YCO-2: with one broken link to a small host, the others stored more than it could hold

- **State:** fixed
- **Test:** `TestSmallHostWithOneBrokenLinkCanCatchUp` in `internal/testing/sim`
- **Change:** A broker's memory limit also holds for its shards while only some of their leaders reach it. It needs upgraded brokers and no `finalize`.

What remained of [K26](bug-K26-small-broker-falls-behind.md), found by an independent model tester. In three runs, 7 to 14 of 64 shards stayed under-replicated after the link had healed.

**Cause.** No broker had the sum of all of the small host's shards. Its own credit left out what it had missed, and an unlinked leader's estimate left out the shards of the linked ones.

**Fix.** A linked broker forwards the unlinked leaders' sizes to the small one, whose credit then includes the missed bytes. It also relays that credit to those leaders.
That is two more frames per announcement and linked broker, only during such a fault.

`broken_link_overfills_small_host.py` now stores 180 MiB instead of 233 to 238, and leaves no shard incomplete. Its control stores 179 MiB.
