# OPS-1: the stop of the catalog leader's host admits a second host

- **State:** fixed
- **Test:** `TestAdmittedBrokerCountsAsStoppedUntilItsExit` and `TestOnlyOneOfTwoConcurrentStopsIsAdmitted` in `internal/catalog`; `TestStoppingBrokerCountsAsStoppedUnderAnyLeader` and `TestStoppingBrokerGetsNoReplica` in `internal/catalog/control`
- **Change:** A host counts as stopped from its admission until its exit, under any catalog leader, and `status` shows its brokers as `stopping`. This needs no `finalize`, only an upgraded catalog leader, so still restart hosts one at a time during this upgrade. A stop takes one more query.

Found by an independent model tester.

## How it showed

Two of three hosts got SIGTERM. The first one's node with the catalog's leader exited while its sibling waited for a group's batch. The
second host was admitted 4.6 s later, both exited together, and 1,000 of 1,000 stored messages were lost.

## Cause

The admission existed only in the leader's memory, for 30 s. A later leader counted the stopping host's remaining broker as live, and
rebuilt the exited sibling's replicas on it.

## Fix

Each broker's report has `IsStopping`, which it reads from its host's shared table when the report is built. The checks of stops, restarts
and readiness count such a broker as stopped. It gets no new replica, catalog vote or catalog leadership.

A flag that is set only after the answer would leave a gap, in which another leader could admit another host. So a host asks, sets its
claim, and asks again. The second query polls every broker after the claim is set, so of two concurrent hosts at least one finds the other's claim
or its silence, and withdraws. The leader's reservation now only orders the candidates.

An entry in the catalog's log was rejected: it would need `finalize`, and a way to cancel it for a host that does not stop after all.

## Elsewhere

- A host that skips the wait, or whose `--safe-stop-timeout` has ended, reports the flag too.
- The watchdog's request to kill a hung broker is that broker's claim, in case it resumes before the kill.
- A supervisor that asks for its hung brokers sets the same claim.
- A broker of the previous release counts as stopping from the start of its shutdown, which its node report announces.
  A catalog leader of the previous release ignores the flag.

## Results and cost

`stop_of_catalog_leader_admits_second_host.py` and its control exit with 0. A repair whose placement is a stopping broker waits for that
broker's exit, at most `--shutdown-timeout`.
