# K41: phones pause for over 2 s after a zone's loss

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestSuspectedConnectionPassesAWholeLostZone` in `internal/sdk/clientcore`, and `TestPhonesLoseAZoneBelowTheCapacity` in `internal/testing/sim`
- **Known issue:** Without the load balancer, after the silent loss of one of three zones, up to 0.4% of its publishing phones dial five more silent gateways, and need about 3 s to reach a live one. The pauses of up to 5.5 s on a fleet at its peak were not measured again.

From the project's earlier records. The peak paused for 3.4 and 4.3 s without a fault, and for 5.5 s after a zone's loss ([fleet.md](../fleet.md)). Admission and dials have changed since, and no fleet was available.
The simulator has 300 phones on six hosts in three zones. After one zone lost its power, an acknowledgment took 2.13 s and a delivery 2.6 s.

**Causes.** A phone suspects its connection 1.1 s after a publish. It then dialed every 500 ms, so only two dials fitted into 2 s, and both are to the lost zone for one phone in nine.
A delivery also waits for the subscribing phone's own next publish, which is [K42](bug-K42-listeners-wait-for-their-keepalive.md).

**Partial fix.** Unless its connection was slow or congested, a phone now dials five times within 750 ms. With four dials, an acknowledgment took 2.9 s or more in 28 of 120 seeds of the simulator's test,
so any change of the simulation's random draws could fail it. The share of 0.4% is calculated. The cost is two more SYNs per silence.

**Failed attempt.** Eight dials, 125 ms apart, would leave 0.02%. But a phone then dials 16 times in 2 minutes while every server is silent, and 13 times with six dials. `TestDialsBackOffWhileEveryServerIsSilent` permits 12, since those dials can sustain an overload.

**Behind the [load balancer](../load-balancer.md).** A phone has one address, and HAProxy dials only hosts that answer its checks, so the cause is absent. That was measured with MQTT clients and one silent host, not with SDK phones or a zone.

**Review of the changed tests,** by a model that had not written them: as strict as before. The count of dials is still exact, within the same 0.9 s, and the limit of 12 dials in 2 minutes is unchanged.
The phone has 24 servers instead of 16, since five dials pass a third of 16 and the expected failure would have passed for a fix.
