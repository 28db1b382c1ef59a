# OPS-4: founders with empty directories create a second cluster

- **State:** fixed
- **Test:** `TestEmptyFounderJoinsTheExistingCluster` and `TestSecondClusterIsReportedOnBothSides` in `internal/catalog`
- **Change:** Founders that have lost their data directories rejoin their cluster if its calls reach them. If none does, the two clusters later list the critical problem `second_cluster`, and the new one's brokers fail `/readyz`. This needs no `finalize`. The first start of a cluster takes 1.4 s longer.

Found by an independent model tester.

## How it showed

The three founders of six hosts lost their directories and started with their unchanged `--bootstrap`. They created a second cluster. Both were healthy and
ready, and a subscriber of one missed what the other acknowledged. With one founder, one replaced disk sufficed.

## Cause

The first founder asked only the other founders. The members' requests to its address did not count as evidence of a cluster.

## Fix

- Every 400 ms, each broker calls up to four brokers on record to which it has no link, with or without a catalog leader (`split.go`).
- An empty broker with `--bootstrap` joins the cluster of a broker that calls it. If it cannot call back, it creates nothing and logs the caller.
- The first founder listens for 1.4 s after all founders have answered, and only then creates a cluster.
- A gateway's call is no evidence, because a gateway outlives a cluster whose brokers have all lost their directories.

Empty founders that receive no packet from a member have exactly the inputs of a first start, so no rule can refuse one and permit the other.
For that case the calls name the record that they are for. When another cluster's process has that name and address, both sides list `second_cluster`.
The process that is on the other's record fails its readiness while that other catalog has a leader. It does not exit, because it holds acknowledged
messages, and because an obsolete cluster that returns must not end the one in use.

## Elsewhere

A running gateway exited when the seeds in one round's sample answered for another cluster, and its supervisor would have moved it there. It now first asks all brokers that it remembers.

## Results and cost

`empty_founders_split_cluster.py` exits with 0, as do its control and its run with `FOUNDER_COUNT=1`. A broker without all links opens up to ten more connections per second. [PAU-1](bug-PAU-1-calls-sustain-a-storm.md) lowers that.
