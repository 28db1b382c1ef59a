# Serving a large shard while its leader encodes a snapshot

**Problem.** A state must not change while it is encoded, at 500 MB/s. With 1.6 million topics of 900 bytes on one shard, a follower's restart paused its deliveries for 3.9 s and its acknowledgments for 3.1 s ([TOP-5](bugs/bug-TOP-5-snapshot-pauses-deliveries.md)).
The commit point kept applying, but the gateways of the leader's host prefer the leader.

| Option | Verdict |
|---|---|
| A copy-on-write state | Not built. Apply changes over twenty sections through pointers, and each write on the publish path would need a check |
| Announce the pause in the route | Not built. It needs a new field and a version gate, and each gateway would have to send its proposals in flight again |
| **The leader delegates** | Chosen. It changes no frame and no gateway |

The leader closes and refuses the shard's feeds, so a gateway takes them to the next best replica, as after any refusal. It clears `wire.CookieAnswerLocally` in the entries that it appends, so the first commit point answers them.
Gateways of 9bf675b9 already ignore that bit in a result. The encoding starts once the earlier entries are applied, or after a tick without a commit.

Moving feeds is work, and a zone's repair takes thousands of small snapshots. So the leader delegates only from 32 MiB of tables on, plus 4 KiB per topic with feeds. The second figure is an estimate, and was not measured.

A paused leader used to count a stall, and to refuse publishes after the result timeout. It now notes the commits that it does not apply, also during a save. It sends the secondary chains their batches by that index: without that, it bypassed their followers.

| Longest wait | Before | After |
|---|---|---|
| Delivery in the simulator, 50 MB | 130 ms | 2.8 ms |
| Acknowledgment there, with only the feeds delegated | 132 ms | |
| Delivery on real processes, 1.6 million topics | 3,907 ms | 44, 69 and 94 ms; 46 ms without the shard key |
| The same with 4.5 million short names, one run | | 185 ms |

**Indexes.** Doubling one index at 4.2 million entries took 167 to 211 ms in three runs, and a shard has several, which fits the reported stalls of 0.7 s.
Above 65,536 buckets, each addition or deletion now copies 64 buckets into the successor. The longest 1,000 additions took 3.4 to 3.7 ms, and all 4.4 million 0.81 to 0.95 s instead of 0.75 to 0.88 s.
The old array stays complete until the end, so lookups have no second probe and no new branch. A shard's hot fields grew from 552 to 576 bytes. `BenchmarkApply` varied more between runs on a shared machine than between the versions.

**What still pauses.**

- A leader without a commit chain, because its other follower is slow or has just returned, has nobody to delegate to.
- More than 32 MiB of entries during one encoding make the leader answer that it is busy, since that limit bounds its log.
- A save pauses any replica's apply. With 4.5 million topics, deliveries took up to 130 ms without a fault, and up to 530 ms while 45,000 topics per second were added. Saves are the likely cause, which was not traced.
  A save does not delegate: a follower cannot redirect results, and the feeds would move at every save.
