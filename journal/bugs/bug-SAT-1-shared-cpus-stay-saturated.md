# SAT-1: nodes on shared CPUs stay saturated after a fault

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestBrokersSlowerThanTheLongestHandshakeTimeoutCatchUp` in `internal/peer/link`
- **Known issue:** If hundreds of gateways with clients share their CPUs with the brokers, a fault can leave those CPUs saturated, and links keep timing out. With 60 brokers and 940 such gateways on 32 cores, one kill did so for the 20 s that were measured. Give brokers cores of their own, or a higher priority.

Found by the run of `dev --brokers 60 --gateways 940` in [idle-cost.md](../idle-cost.md). [redial.md](../redial.md) has the measurements and the partial fix.

**Cause.** On saturated CPUs every process gets the same share, and a broker needs over ten times as much as a gateway even without a fault. Its sessions then time out, and their restarts are more work.
Gateways without clients no longer contribute ([idle-sessions.md](../idle-sessions.md)), so the first reported case now passes. With a client on each of them it does not.

**The test** models only the part in the links: brokers that need 10 s to start a session with every gateway never keep one, because a dialer waits for 5 s at most. It has no routes and no catalog.

**Fewer timeouts.** A node that has reported its starvation now keeps its sessions through silences of 5 s: a gateway always, and a broker while it is quarantined ([held-back-followers.md](../held-back-followers.md)).
A node also ignores a peer's report of a silence in which it was paused itself. For a simulated broker that ran for 300 ms in 800, 10 sessions timed out instead of 119, all before its quarantine.
The first silence of a node that looked healthy still ends its sessions, since a failover and the detection of isolation rest on that. `TestGoodputReturnsAfterAFaultAtAHighLoad` checks the recovery within 10 s.
Neither changes this test, whose brokers are silent for 10 s in one iteration. The run with 940 gateways was not repeated.

**Next.** Starved brokers sent each gateway 160 routes per second after the kill, and others 17. Find out what changes those routes.

**On a fleet.** [The run at full size](../where-the-time-goes.md#real-phones-at-full-size) stayed saturated too. That is [SAT-2](bug-SAT-2-link-handshakes-have-no-admission.md).
In [the last check of its fix](../catalog-overload.md#the-runs-on-a-fleet), two VMs with 18 gateway nodes on 3 cores still had six hosts that were not ready 43 s after a zone's restart, and their supervisors had killed nodes as hung. That was not traced.
