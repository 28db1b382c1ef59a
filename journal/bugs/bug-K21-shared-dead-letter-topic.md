# K21: before a finalization, groups of one name shared one dead-letter topic

- **State:** fixed
- **Test:** `TestDeadLetterWithEvidence` in `internal/gateway/group`, `TestNewNodeEntersOnlyAFinalizedCluster` in `internal/catalog`
- **Change:** Dead letters always go to `dead-letter/NAME/TOPIC`, also during an upgrade.

From the project's earlier records.

The shared topic was the format of peer protocol 3. This release enters only a cluster that is finalized at 4, so the code that wrote it is gone. The test's row for a cluster that
is not finalized now expects the full topic. `dead_letter_leak.py` needs a node of 4feb343 beside this build, which is refused.
