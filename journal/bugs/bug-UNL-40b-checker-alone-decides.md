# UNL-40b: the balancer follows its checker's last answer, whatever else it knows

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestBalancerKeepsTheConnectionsOfHostsThatStallTogether` in `internal/node/supervisor`
- **Known issue:** If overloaded hosts stall for 0.45 s, the balancer closes the phones of each, which adds to the load.

An independent model reviewer found it among the limits that only the manual and the journal listed. On overloaded cores, healthy hosts were [closed](../load-balancer.md), and phones paused for 39 s.

**Fixed.** A host that the checker had marked down stayed down while no checker ran, because HAProxy keeps an agent's "down" until that agent says "up". `deploy/haproxy/hivelane.lua` now takes a host back when the
checker does not answer and the balancer's own check passes (`TestBalancerTakesAHostBackWithoutItsChecker`).

## Why the rest has no fix

This is reasoned, and not measured. Take two histories in which the same hosts stop answering at time t: in one they continue a little later, and in the other they stay hung, as a zone's frozen machines do. Until they continue, the checker
sees the same in both. A stock MQTT client waits 1 s before it reconnects, so a pause below 2 s requires the close about 0.5 s after t in the second history, and the checker then closes in the first too.

A longer timeout while several hosts are silent would apply to every loss of a zone, whose phones would then miss the 2 s. Counting TCP's acknowledgments as an answer would keep the phones on a host whose processes hang.
Each trades a fault that needs saturated hosts for one that needs only an ordinary failure.
