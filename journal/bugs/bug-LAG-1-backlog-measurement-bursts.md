# LAG-1: the measurement of the groups' backlogs sent a burst that grew with the hosts

- **State:** fixed
- **Test:** `TestBacklogMeasurementSendsEachCursorToItsReplicas` in `internal/node/admin`, `TestBacklogOfAShardWithoutCursorsIsUnanswered` in `internal/node`
- **Symptom:** Every 10 s, the leader of shard 0 sent each broker host the progress of all groups on all shards. With 120 groups, 1,024 shards and 36 hosts, that was over 30 MB at once. On slow machines, the burst could get that host quarantined in place of a slow one, and each next leader repeated it.

Found in [the release's run](../where-the-time-goes.md#why-the-releases-run-paused). The three hosts with the replicas of shard 0 took turns in sending 30 MB or more within a second, beside their usual 18 MB/s, and no other host did.
In the first 130 s, five such bursts were followed within 2 s by the quarantine of the sender, whose VM then had about 4% of steal time. One such broker had stalled for 11 s in all behind other goroutines, against 0.6 s on two others.

**Cause.** `measureConsumerLag` calls `Consumers.List`, whose second round sends the same request to all brokers. It has about 8 bytes per group and shard, although a broker reads only the shards that it leads.
That computes to 35 MB for this fleet, and to 8 to 10 MB for the one of 6 hosts, whose bursts had 8 MB. No packets were captured. A new leader measures within a second, so one quarantine led to the next.

**Fix.** In the first round each broker names its replicas, and in the second each host gets only their cursors. A cursor thus goes to three hosts, however many there are. A replica that has arrived between the rounds counts as unanswered.
A host with a broker that has named none, such as one of d4d5e483, still gets all cursors. The names and filters still go to every host.

Sending only the cursors of the led shards would save another two thirds. It was rejected by argument: each election between the rounds would make `groups` fail, and a follower can count an archive.
The test had expected that design, and now compares each broker's cursors with those of its replicas. It has no links, and so no quarantine. The fix has not run on a fleet.

**Measured** on real processes, with 100 groups and 3 checkpoints on 1,024 shards. A firewall's counter took the bytes that a gateway's host sent for one `hivelane groups`, which calls `Consumers.List`. Each cell is the range of 5 to 15 calls.

| Hosts × brokers | Before, in MB | After, in MB |
|---|---|---|
| 36 × 1 | 25.4 to 25.5 | 2.8 |
| 12 × 3 | 8.5 | 2.3 to 2.4 |
| 3 × 4 | not measured with the same backlog | 8.5 to 8.6 |

The last row has all 12 copies: each of three hosts has every shard, and up to 32 brokers are called without a relay, each with its host's cursors.
During drains and their reversal, `groups` reported unanswered shards in 35 of 251 calls before, and in 38 of 241 after. The counts were right after kills, after a `shutdown` with a replaced disk, and beside d4d5e483. On starved CPUs, both versions showed [LAG-2](bug-LAG-2-late-successes-count-as-pending.md).
