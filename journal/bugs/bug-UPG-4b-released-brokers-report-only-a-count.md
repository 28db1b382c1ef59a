# UPG-4b: a duplicate and a missing shard cancel while brokers of d4d5e483 answer

- **State:** fixed
- **Test:** `TestBacklogThatTwoLeadersReportIsIncomplete` in `internal/node/admin`

This is the rest of [UPG-4](bug-UPG-4-two-leaders-count-a-backlog-twice.md). It was found by reading the code, and only the test with mock brokers has shown it.

**Cause.** A broker of d4d5e483 reports how many shards it has read, and not which. The bug ends once all brokers run this release.

**Rejected by argument:** calling every such answer incomplete, which would make `groups` exit with 1 throughout an upgrade.

**Fix.** This release refuses a cluster with a node of d4d5e483, so every answer names its shards.
