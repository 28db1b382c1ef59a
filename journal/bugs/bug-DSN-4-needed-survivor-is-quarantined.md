# DSN-4: a survivor that every majority needs is treated as a slow host

- **State:** fixed
- **Test:** `TestBrieflySlowSurvivorOfAZoneLossKeepsThePauseLimit` in `internal/testing/sim`

Found by an independent model reviewer of the design, on real processes with capped inputs. After the loss of a zone at 70% load, deliveries paused for 16 and 42 s in 2 of 4 runs, even without a repair.
A survivor was quarantined 1.5 s after the kill. Its sessions then timed out or were closed for their backlog, 29 shards lost their majority, and the quarantine moved over five survivors.

**Cause.** Each reaction to a slow broker assumed that another could take its work. Here none could, so each only added to its load:

- The gateways repeated all pending proposals of its shards at each change of the quarantine, of a commit point and of a proxy. That was the largest part in the simulator.
- A backlog of 2 s, or a silence of 300 ms, ended its sessions. The next ones carried the same entries after an election.
- Its leaders answered "busy" after 1 s, and the producers were still backing off when its queue had drained.

**Fix.** A shard that needs a slow replica repeats nothing, unless its term changes or a session ends. No backlog ends a session that most of its groups need, and only a silence of 5 s does.
A leader that waits for a quarantined follower answers "busy" after 2 s. The quarantine itself stays, since it moves feeds and acknowledgments off the host. [held-back-followers.md](../held-back-followers.md#a-survivor-that-quorums-need) has each step's figures.

**The test** halves one survivor's speed for 2 s. Its longest delivery was 2.8 to 7.1 s, and is 0.9 to 1.5 s in 20 seeds.

**On real processes,** the reviewer's script without a repair paused for 0.4, 0.5 and 1.0 s, and its control for 0.4 s. With four to six such clusters on four CPUs, 3 of 10 runs took 2.3 to 11.2 s.
In the worst, the nodes also lacked CPU time when the zone returned, and the quarantine moved among three survivors.

**Cost.** If such a broker then hangs, its shards hold their publishes for up to 5 s before they refuse them. If only one gateway's link to it is slow, that gateway's pending publishes wait for their timeout of 1 s.
