# LIM-8b: the waiting clients of one subject share one turn

- **State:** fixed
- **Test:** `TestManyWaitingClientsOfOneSubjectUseTheWholeWindow` in `internal/gateway`

Found by a model developer in the metrics of [LIM-8](bug-LIM-8-returning-host-collapses-busy-survivors.md), whose phones and services use one token. A gateway counted 371,000 waits in 12 s.
For 5 s it admitted almost nothing, although the cluster answered in 2 ms, and 22,000 publishes were refused.

**Cause.** A turn lets a principal publish up to a level of its recent cost, as little as three publishes above the present one. The queue had an entry per client, so all clients of the principal were woken for that one level, and all but the first waited again.
While any client waits, new publishes wait too, so the queue never drained.

**Fix.** The queue has an entry per principal, whose clients wait in order. What the lightest principals leave of the window goes to their further clients, and raises the level.
In the test, 2,000 clients got 7,351 of 20,000 publishes through, after 716,000 waits. Now all pass in the same time.

**Cost.** A principal's wait takes two small allocations and a map entry.
