# LIM10-2b: members with a starved call read ahead beyond their share

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestBacklogOfOneTopicStaysWithinTheShare` in `internal/gateway/group`
- **Known issue:** A group member whose backlog has fewer topics than it has calls can read ahead up to its own limit even if its gateway is short of memory. Hundreds of them can exceed `--memory-limit`, so the gateway disconnects some. Raise the limit or lower their concurrency.

What remains of [LIM10-2](bug-LIM10-2-read-ahead-evicts-healthy-workers.md). The test shows one member's excess; the disconnections were not measured for this case.

A member reads each shard in order, so it finds a message for a free call only by reading past those of its busy topics. Its queues then have only the earlier limits: 1 MiB, and those of each shard, at which `dropStalledQueues` frees the queues behind slow calls. The first fix applied the share to such a member too, and counted its deliveries, which let messages expire ([GRP10-1](bug-GRP10-1-slow-call-fills-the-share.md)). A disconnection loses nothing, so it is the smaller harm. Applying the share to its queues alone, and relying on `dropStalledQueues`, was not tried.
