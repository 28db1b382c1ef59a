# K28: a restarted host may not catch up under a lasting cap

- **State:** fixed
- **Test:** `TestRestartedHostCatchesUpUnderALastingCap` in `internal/testing/sim`
- **Change:** While a congested network queues for over 1 s, gateways admit only what it acknowledges in 500 ms. It then keeps most of its sessions, and a restarted host catches up. This was shown only in the simulator.

From the project's earlier records. [congestion.md](../congestion.md#a-restarted-host-under-a-lasting-cap) has the earlier attempts.
The test restarts one of four simulated hosts while the network carries an eighth of the load. After 90 s, 37 to 64 of 64 shards were incomplete in four seeds.

**Cause.** A congestion collapse: the cluster acknowledged 10 publishes in 80 s. Each gateway admitted at least its window's floor and the usual rate's burst, and a period without results did not lower its rate.
That was enough for queues of 5 to 10 s. In one run, 74 sessions ended because their frames were 10 s old, and everything in them was sent again. Fetches had about a sixth of the bytes.

**Fix.** In that state, the window is the measured rate times 500 ms, plus two publishes (`ingress/window.go`). The repair then ended within 90 s in 20 of 20 seeds.
A heartbeat period of 500 ms in a congestion was also tried, and changed nothing.

The simulator has no Raft group for the catalog, so the catalog without a leader at 8 Mbit/s was not run again. [K45](bug-K45-pauses-under-a-cap.md) has the pauses that remain.

**Cost.** A new delay above 1 s counts as such a queue until it has been steady for 2 s ([WPA-1](bug-WPA-1-constant-delay-collapses-admission.md)).
