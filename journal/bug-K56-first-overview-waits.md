# K56: the first overview waits for a hung catalog leader

- **State:** open
- **Test:** `TestFirstOverviewWaitsForAHungCatalogLeader` in `internal/catalog/processtest`
- **Known issue:** If the catalog's leader hangs and a node has no status from the last 5 s, its first overview takes several seconds, and the dashboard shows "No data" meanwhile.

From the project's earlier records. The test reproduces it on real processes.

The node waits for its catalog session to time out, then asks the brokers, and only then samples the nodes. No fix was built. Asking the brokers after 1 s would still need 1 s for the hung one and at least 1 s for the sample, which exceeds the dashboard's 2.5 s.
Using an older status would be faster, but would show an outdated health as current. No message is affected.
