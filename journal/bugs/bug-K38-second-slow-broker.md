# K38: a second slow broker pauses delivery while the first still has a backlog

- **State:** fixed
- **Test:** `TestSecondBrokerIsDelayedBeforeTheBacklogOfTheFirstHasDrained` in `internal/testing/sim`
- **Change:** A node redials after 1.3 s without a handshake instead of 3 s, so a broker whose delay has ended is back in time for the next failover. This was shown only in the simulator.

From the project's earlier records. An independent model tester measured 2.17 s on real processes.
The test delays one of three brokers by 3 s, and another at the moment when that fault ends. It paused for over 2 s in 19 of 30 seeds, with up to 3.1 s.

**Cause.** The third broker had redialed the first just before its delay ended, and that connection's handshake was still in transit. The first broker gave the session up after 1.2 s,
but its end of stream waited behind the handshake. So the dialer waited for 3 s, although a new connection would have been fast.

**Fix.** The dialer of a socket waits only as long as the other end keeps such a session: 1.3 s, plus the silence that a congestion explains. A tunnel keeps 3 s, since its replacement would wait in the same trunk.
The redial follows without a backoff. With one, a broker that resumed could find a gateway between two dials, which then counted as isolated: `TestWillAfterAnOutageHasItsFullMessageExpiry` failed for that reason.

All of 150 seeds pass, for each of four durations of the fault. [PAU-4](bug-PAU-4-three-slow-brokers-in-a-row.md) has a rarer case that remains. **Cost:** a hung node without trunks gets a new connection from each dialer about every 1.4 s instead of every 3.4 s.
