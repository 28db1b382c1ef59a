# UPG-4: `groups` added up the answers of two leaders of a shard

- **State:** fixed
- **Test:** `TestBacklogThatTwoLeadersReportIsIncomplete` in `internal/node/admin`
- **Symptom:** Just after a partition had healed, `hivelane groups` showed 3 dead letters instead of 2, and exited with 0.

The [check of the upgrade](../upgrade-check.md) saw it once in 24 runs. d4d5e483 has the same code.

**Cause.** It was inferred from the time and the code, and the test repeats it with mock brokers. Each broker measures the shards that it leads, and a former leader can answer beside its successor. Only a shortfall of answered shards made the list incomplete.

**Fix.** A surplus does so too, and the command exits with 1. A surplus and an equal shortfall would cancel, so brokers also report which shards they have read. `usage` had the same fault, and now warns. Brokers of d4d5e483 report only a count: [UPG-4b](bug-UPG-4b-released-brokers-report-only-a-count.md).
