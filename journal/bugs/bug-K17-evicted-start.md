# K17: an evicted group that started at the end got older messages

- **State:** fixed
- **Test:** `TestEvictedGroupThatStartedAtTheEndGetsNoOlderMessage` in `internal/gateway/group`
- **Change:** An evicted group keeps its start. It needs `finalize`, and costs 20 bytes on each shard that has stored messages before its position.

From the project's earlier records. The test reproduced it on a simulated broker and gateway; it was not run on separate processes.

**Cause.** An eviction kept no cursor where the group had acknowledged nothing.

**Fix.** From `VersionUnusedCursors` on, it keeps any cursor that follows the stream's start.
