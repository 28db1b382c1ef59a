# FOP-1: a drained host took replicas after a restart with more cores

- **State:** fixed
- **Test:** `TestNewBrokerOfADrainedHostIsDrained` in `internal/catalog/control`
- **Change:** A new broker of a host whose brokers are all drained starts drained, until `hivelane undrain`.

Found by an independent model tester: the new broker of a drained host got 12 of 16 shards, while the operator took that host for empty.

**Cause.** A drain is recorded for each broker's name, and a new name had no record.

**Fix.** A new name takes the drain of its host, which is the brokers with its machine and admin port. A node that replaces a drained one there under another name also starts drained, unless that one was removed.
The script and its control exit with 0.
