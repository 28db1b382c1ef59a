# CAT-1: a filter's catch-up competes with its own feed

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestFilterCatchesUpWithAFeedOfHalfItsLink` in `internal/testing/sim`
- **Known issue:** A filter that has fallen behind catches up slowly while its traffic takes over half of its gateway's link, and another subscriber there keeps up with the same filter. It may not catch up if a few shards have that traffic. If that lasts, it gets an `expired` gap.

In the test, a filter of 51 Mbit/s resumes 2 s behind on a link of 100 Mbit/s, and its backlog shrinks by 0.1 s in 2 s, where the test expects 0.5 s. With real processes and saturating publishers, it got 78 to 89% of their rate.
There the subscriber shared a core with the publishers, so that figure may be the client's limit.

**Cause.** The gateway's feed keeps delivering live messages, which a subscription that is behind discards and later scans for. So each message crosses the link twice.

**Attempt.** A larger scan window raised the share under saturating publishers from about 25% ([catch-up.md](../catch-up.md)). It cannot help on a full link.
A fix must let a feed ask for the heads alone while all its subscriptions are behind, or keep the live messages on the gateway. Neither was built.

**Second attempt, which fixed a part.** A pass that has gained little is now followed by one that takes a quarter of the shards up to their heads (`gateway/filterfeed/leading_shards.go`).
Those cross the link once from then on. The test's backlog, which never shrank, is gone within 6 s (`TestFilterOfManyShardsCatchesUpOnASaturatedLink`). An eighth of the shards was as good, and a sixteenth left 0.7 s.
Closing the feed would not have helped there, since a second reader needs it.

Cost: the other shards wait meanwhile, so the oldest message's age peaked at 3.2 s. That is why no shard leads in the second half of the cluster's retention window.

**Third attempt, which fixed the case of a feed whose readers are all behind.** If they gain little in 100 ms, the gateway closes the shards in which all are over 64 KiB behind, for up to 2 s at a time (`gateway/filterfeed/suspension.go`).
That covers a group's member, which has its own feed, and the only dispatcher of a gateway. At 70% of the link, a backlog of 2 s grew to 8 or 9 s within 12 s. It is now gone by then, with 1, 3 or 64 busy shards (`TestOnlyReaderCatchesUpWithAFeedOfMostOfItsLink`).
The case of saturating publishers was not run again on real processes.

Cost: a lag in bytes can be 2 s old meanwhile, and a new subscription to that filter asks each closed shard for its end.

**What remains** is the open test's case. A reader that keeps up needs the feed, so the other's messages must cross the link twice, or stay in the gateway's memory for as long as it is behind.
