# HOS9-5: the first broker of a planned start advised `recover`

- **State:** fixed
- **Test:** `TestFirstBrokerToStartReportsNoRestore` in `internal/catalog`

Found by an independent model tester. It is the remainder of WEB-6b, and lasted until the catalog had a leader.

**Cause.** Without a leader, `status` uses the broker's saved summary. That has no members, like the state of a restored catalog, which awaits its brokers' files.

**Fix.** A view of a saved summary reports no awaited restore.
