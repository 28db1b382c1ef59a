# GCO-4: a drained host with a new address and more cores took replicas

- **State:** fixed
- **Test:** `TestNewBrokerOfADrainedHostIsDrained` in `internal/catalog/control`
- **Change:** None beyond [FOP-1](bug-FOP-1-drained-host-gains-brokers.md).

An independent model tester found this gap in that fix, in 3 of 6 runs. A new broker that registered first did not match the old admin address on record.

**Fix.** The machine and the admin port identify the host. The script passed six of six runs, and its control one.

**Cost.** Pods on one machine share that port. A new one there starts drained if all brokers on record for that machine are; `status` shows it, and `undrain` ends it.
