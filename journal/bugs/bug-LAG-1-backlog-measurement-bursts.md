# LAG-1: the measurement of the groups' backlogs sends a burst that grows with the hosts

- **State:** open
- **Test:** `TestBacklogMeasurementSendsEachCursorOnce` in `internal/node`
- **Known issue:** Every 10 s, the leader of shard 0 sends each broker host the progress of all groups on all shards. With 120 groups, 1,024 shards and 36 hosts, that is over 30 MB at once. On slow machines, the burst can get that host quarantined in place of a slow one, and each next leader repeats it.

Found in [the release's run](../where-the-time-goes.md#why-the-releases-run-paused). The three hosts with the replicas of shard 0 took turns in sending 30 MB or more within a second, beside their usual 18 MB/s, and no other host did.
In the first 130 s, five such bursts were followed within 2 s by the quarantine of the sender, whose VM then had about 4% of steal time. One such broker had stalled for 11 s in all behind other goroutines, against 0.6 s on two others.

**Cause.** `measureConsumerLag` calls `Consumers.List`, whose second round sends the same request to all brokers. It has about 8 bytes per group and shard, although a broker reads only the shards that it leads.
That computes to 35 MB for this fleet, and to 8 to 10 MB for the one of 6 hosts, whose bursts had 8 MB. No packets were captured. A new leader measures within a second, so one quarantine led to the next.

**The test** counts the cursors that eight brokers receive. It has no links, and so no quarantine.

**Next.** The first round already returns each broker's `LedShards`, so the second can send each broker only those cursors. A shard that has moved between the rounds must then count as missing.
