# UPG-1: an upgrade lost acknowledged messages and renumbered others

- **State:** fixed
- **Test:** `TestUpgradedBrokerReplacesALeaderOfThePreviousVersion` in `internal/broker`; `TestUpgradedMemberLeadsFromItsPromotionUntilItLeaves` in `internal/broker/replica`
- **Change:** During this upgrade, upgraded brokers lead every shard of which they have a replica, because replicas can diverge under a leader of the previous release. The first upgraded host therefore has up to 2f+1 times its usual leaderships; upgrade outside the peak.

Found by an independent model tester.

## How it showed

One of three hosts was upgraded, and wills and expiring retained messages ran for 25 s. After the restart of an old host, or a rollback, 72 to 227 of 1,750 acknowledged messages were gone, and up to 261 were at other positions.

## Cause

It is that of [CORE-1](bug-CORE-1-will-divergence.md), whose fix needs an upgraded leader. The upgrade's own restart gives each replica a snapshot, and two thirds of them followed an old leader for as long as the cluster was mixed.
A restarted old broker then copied from members that differed.

## Fix

An upgraded member campaigns as soon as it is a voter under such a leader, and gives the leadership to an old member only if it must yield and has no other successor. Its aligned ticks also keep the old replicas equal.
[UPG-1b](bug-UPG-1b-divergence-before-the-takeover.md) covers the time before that.

## Results and cost

`upgrade_divergence.py` exits with 0 in two runs each of `VARIANT=crash` and `rollback`, as does its control. In an upgrade of 1,024 shards under load, the first host won each shard once and kept it.

Each shard has one more election. An upgraded host that its followers replace as slow takes the leadership back after 1 s, doubling to 30 s.
