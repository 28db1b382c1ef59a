# DSN-4: a survivor that every majority needs is treated as a slow host

- **State:** open
- **Test:** `TestBrieflySlowSurvivorOfAZoneLossKeepsThePauseLimit` in `internal/testing/sim`
- **Known issue:** After the loss of a zone at 70% load, a survivor that is briefly slow is quarantined although its shards need it. Deliveries paused for 16 and 42 s in 2 of 4 runs, even without a repair.

Found by an independent model reviewer of the design, on real processes with capped CPUs. It is [DSN-1](bug-DSN-1-repair-overloads-the-survivors.md)'s fault with the repair turned off.

**Cause,** from one run's logs. A survivor was quarantined 1.5 s after the kill. Its sessions then timed out or were closed for their backlog (`peer/link/quarantine.go`), 29 shards lost their majority, and the quarantine moved over five survivors.

**The test** halves one survivor's speed for 2 s, since simulated hosts have no noise of their own. It pauses for 2.8 to 5.8 s in 6 of 6 seeds. It shows the pause, and not the quarantine's move from host to host.

**Trial.** Without the close for a backlog, 1 of 4 real runs still collapsed, which decides nothing. The next one is to neither quarantine nor close a broker that most of its shards need for a majority.

With the quarantine turned off, the test still found a pause of 2.7 s. With a slowdown of 1.6 s, 4 of 8 seeds exceeded 2 s with the quarantine and 1 of 8 without. So the quarantine is only a part of the cause.
