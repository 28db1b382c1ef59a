# K65: a replica that halted alone was not replaced

- **State:** fixed
- **Test:** `TestReplicaThatHaltsAloneIsReplaced` in `internal/catalog/control`
- **Change:** The catalog rebuilds a replica that a fault of the state machine has halted, without a restart of its broker. It needs an upgraded catalog leader and no `finalize`.

From the project's earlier records. No trigger is known, so it was not run on real processes.

A halted replica fences itself, but the catalog acted only if its group could no longer elect a leader. It now replaces it like a replica that has diverged ([CORE-1](bug-CORE-1-will-divergence.md)).

The prefetcher still decodes commands outside the recovery. It uses the decoder that `FuzzApply` covers, and changes no state.
