# UNL-46: wide filters at their limit pause for over 2 s after a kill

- **State:** open
- **Test:** `TestWideFiltersContinueOnABusyGatewayAfterAKill` in `internal/testing/sim`
- **Known issue:** If a gateway with about 3,000 wide subscriptions dies, they pause for 4.5 to 5.4 s, and for 22 s more if publishers saturate the cluster.

From the project's earlier records ([wildcards.md](../wildcards.md)).

**Cause.** Each wide filter opens a feed on every shard again, which takes about 2 ms of CPU time with 1,024 shards. The limits admit more filters than a node can open in 2 s.

**The test** is scaled down, since 3 million feeds take minutes in the simulator. It has 1,500 filters and 64 shards, on cores that are slow enough for the same pause. So it measures the work per filter and shard, and a lower limit would need another test.

**Proposed fix,** not tried. A limit of 1,500 filters per node would pause for about 1.1 s, and admit half as many.

**Attempt, which failed.** Moving up to four wide feeds per step instead of one changed nothing. Those runs killed a node 3 s after 9,000 sessions had subscribed, at 600 per second, which is harder than the earlier case.
The last sessions had not resumed after 12 s in any of 16 runs, with or without the change, or with 9bf675b9. In a profile, opening the feeds and their answers took 21% of the nodes' CPU time, and the restarted node's snapshots 9%.
Half of the CONNACKs took over 3 s, before any feed was opened. So cheaper feeds alone cannot reach 2 s.
