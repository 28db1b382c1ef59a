# K41: phones pause for over 2 s after a zone's loss

- **State:** open
- **Test:** `TestSuspectedConnectionPassesAWholeLostZone` in `internal/sdk/clientcore`, and `TestPhonesLoseAZoneBelowTheCapacity` in `internal/testing/sim`
- **Known issue:** Without the load balancer, after the silent loss of one of three zones, up to 1.2% of its publishing phones dial four more silent gateways, and need about 3 s to reach a live one. The pauses of up to 5.5 s on a fleet at its peak were not measured again.

From the project's earlier records. The peak paused for 3.4 and 4.3 s without a fault, and for 5.5 s after a zone's loss ([fleet.md](../fleet.md)). Admission and dials have changed since, and no fleet was available.
The simulator has 300 phones on six hosts in three zones. After one zone lost its power, an acknowledgment took 2.13 s and a delivery 2.6 s.

**Causes.** A phone suspects its connection 1.1 s after a publish. It then dialed every 500 ms, so only two dials fitted into 2 s, and both are to the lost zone for one phone in nine.
A delivery also waits for the subscribing phone's own next publish, which is [K42](bug-K42-listeners-wait-for-their-keepalive.md).

**Partial fix.** Unless its connection was slow or congested, a phone now dials four times, 250 ms apart. Every acknowledgment took less than 2 s in nine of ten seeds, which the simulator's test now asserts for the first; seed 6 had 2.9 s.
The share of 1.2% is calculated. The cost is one more SYN per silence.

**Failed attempt.** Eight dials, 125 ms apart, would leave 0.02%. But a phone then dials 16 times in 2 minutes while every server is silent. `TestDialsBackOffWhileEveryServerIsSilent` permits 12, since those dials can sustain an overload.

**Behind the [load balancer](../load-balancer.md).** A phone has one address, and HAProxy dials only hosts that answer its checks, so the cause is absent. That was measured with MQTT clients and one silent host, not with SDK phones or a zone.
