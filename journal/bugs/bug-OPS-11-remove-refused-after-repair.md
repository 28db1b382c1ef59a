# OPS-11: `remove` refuses a dead host although its repair has finished

- **State:** fixed
- **Test:** `TestRemovalIsRetriedUntilTheRebuiltReplicasAreDeleted` in `internal/catalog/control`
- **Change:** `remove` waits up to 5 s for the records of rebuilt replicas to be deleted. If they remain, the admin API answers 503 instead of 409.

A lead of an independent model tester, seen in one of three runs, and not reproduced since. By the code, `status` says "repair finished" once every shard has its replicas, while the catalog deletes
the dead members in later batches, 200 ms apart. The refusal is now transient, so the command repeats its request.

One more lead of the same reports was read and not run: only the clock keeps a new generation above one that all data directories have forgotten. Brokers now save each new generation
([OPS-6](bug-OPS-6-catalog-recovery-reverts-rules.md)), so it takes the loss of every directory that saw it, and a clock that steps back past it.
