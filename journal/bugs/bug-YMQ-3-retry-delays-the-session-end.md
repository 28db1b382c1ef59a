# YMQ-3: a retried publish delayed its session's end

- **State:** fixed
- **Test:** `TestLatePublishDelaysNeitherTheSessionsEndNorARequestedWill` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the fix of [XMQ-8](bug-XMQ-8-outage-drops-last-publish.md). A publish to an unavailable shard kept an expired session present, and delayed a requested will by 11 s.

That fix was undone, and the tester's script then held. The test fails with that fix, and the script also holds with its replacement.
