# LEA-3: a second capped leader can pause delivery for over 2 s

- **State:** fixed
- **Test:** `TestFairlySharedCapOnOneBroker` in `internal/testing/sim`
- **Change:** A broker whose input was capped ends its backlogged links itself, so it has caught up when the next broker becomes slow.

Found in the simulator: seeds 128 and 144 paused for 2.07 and 2.23 s, both during the second cap. It resembles [PAU-4](bug-PAU-4-three-slow-brokers-in-a-row.md).

The rate has risen. The case `1mbit-input=true` exceeded 2 s in 1 of 1,330 seeds at a20e085d, 0 of 1,307 at e75a156e, 7 of 2,033 at 2fb1e8b6, 7 of 1,357 at b7642c36 and 11 of 1,314 at c8d71f30.
The median of a run's longest pause (0.68 s) and its 90th percentile (about 1 s) have not changed, so a bisection needs over 1,000 seeds per step. It was not bisected, since a trace showed the mechanism.

**Cause.** In seed 48, the other brokers ended their backlogged sessions with the first capped broker at 6.8 s. Their closes waited behind the backlog, and arrived at 13.1 and 13.5 s.
The capped broker is the dialer, so it had no working link until then. It was still copying its logs when the second cap began at 13.1 s, and the third broker looked slow meanwhile.
The simulator keeps a closed connection's queue at the capped rate. A real kernel resets the connection at the next heartbeat, so only a queue inside the network would have this effect.

**Fix.** An outlier applies the backlog limit to its own sessions too, 1 s after the other end would (`hasQuarantineBacklog`). Of seeds 1 to 2,400, 8 had failed. None does now.
