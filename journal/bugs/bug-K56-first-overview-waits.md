# K56: the first overview waited for a hung catalog leader

- **State:** fixed
- **Test:** `TestFirstOverviewWaitsForAHungCatalogLeaderOnlyInTheInspection` in `internal/node/admin`; `TestFirstOverviewDoesNotWaitForTheSessionWithAHungCatalogLeader` in `internal/catalog/processtest`
- **Change:** A dashboard that is opened while the catalog's leader hangs has data after 2.2 s instead of 5.5 s. It needs upgraded brokers and no `finalize`.

From the project's earlier records.

A node without a recent status waited for its catalog session to time out, then asked the brokers, and then waited for the hung node's sample.

After 200 ms it now asks the brokers at the same time. A leader that answers that inspection still gives the status. One that is silent for 1 s counts as unreachable, and is not sampled.

On real processes the first overview took 5.46 s with the previous release, and 2.21 to 2.22 s in three runs with the fix. The first test has the dashboard's limit of 2.5 s on a virtual clock. The second allows 4.5 s, for a busy machine.

The cost is one call of each broker, when a first overview finds the leader slow.
