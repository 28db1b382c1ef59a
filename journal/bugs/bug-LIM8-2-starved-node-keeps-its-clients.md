# LIM8-2: a starved node beside idle siblings kept its clients

- **State:** fixed
- **Test:** `TestOnlyANodeThatIsStarvedAloneLosesItsClients` in `internal/node/supervisor`

Found by an independent model tester, in the fix of [UNL-37](bug-UNL-37-watchdog-kills-starved-nodes.md). No release had it. One node got 10 ms of CPU time in 20 s, and its MQTT subscribers paused for 7.6 s instead of 0.7 s.

**Cause.** The watchdog waited 30 s for any runnable node. It assumed that the siblings were as short of CPU time, and did not check that.

**Fix.** A tick counts as blocked if at least half of the running siblings make progress, and got ten times the node's CPU time in the last 0.3 s (`node/supervisor/starvation.go`). A fair scheduler gives no sibling more than a runnable node, so a host that is starved as a whole keeps the long limit. The tester's case pauses for 0.7 s again.
The siblings' progress alone would not do, since one with little work also iterates on a starved host. Nor would their thread states, since an idle one that spins is runnable.

**Cost.** One reading of each node's CPU clock per tick. The only node of a host still has the long limit.
