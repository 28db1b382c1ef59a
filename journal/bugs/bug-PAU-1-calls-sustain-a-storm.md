# PAU-1: calls to unlinked brokers sustain a reconnect storm

- **State:** fixed
- **Test:** `TestOneBrokerOnEachOfThreeMachinesCallsAnUnlinkedMachine` and `TestUnlinkedMachineThatAnswersGetsOneCallPerRequestTimeout` in `internal/catalog`
- **Change:** Only three machines call a machine that has lost its links, so a host with a limited packet rate returns after a pause. Empty founders find their cluster if one of those three reaches them.

A regression of [OPS-4](bug-OPS-4-empty-founders-split-cluster.md), never released. Found by rerunning `idle_host_storm.py --trigger long-pause`.

One of ten hosts with six nodes is limited to twice its idle packet rate, and pauses for 2 s. It stayed down for the remaining 15 s in three of three runs, with about 100 new TCP connections per second. 8b2de0e passed four of four.

**Cause.** Each of the 60 brokers called four unlinked ones every 400 ms. Those connections saturated the host, which kept its links down and so the calls going.

**Fix.** One broker on each of three machines calls an unlinked machine, chosen by rendezvous hashing among the brokers that have links to each other (`callers.go`).
It tries that machine's brokers in turn, and stops for the rest of a second at the first member of its cluster. So each broker is still called within the founders' 1.4 s.

The script then passed three of three runs. **Cost:** with more than three surviving machines, a partial partition can hide the founders from exactly their callers.
