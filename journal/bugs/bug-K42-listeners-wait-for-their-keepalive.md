# K42: a client that only listens leaves a silent machine at its keepalive

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestPhonesLoseAZoneBelowTheCapacity` and `TestListeningPhoneLeavesASilentGateway` in `internal/testing/sim`
- **Known issue:** Without the load balancer, an MQTT client, or an SDK client with a long keepalive that only receives, notices a silent gateway machine only by its keepalive: about 30 s with a keepalive of 30 s. So does one whose reset from a crashed gateway is lost. Behind the balancer, that holds only for a silent balancer. The SDK's default keeps the 2 s.

From the project's earlier records. An independent model tester measured 27.0 s on real processes, and the test 27.9 to 32.7 s with a keepalive of 30 s.

**The SDK's default** keepalive is 500 ms, and needs no fix: `TestListeningServiceLeavesASilentGateway` asserts 2 s for a client that only listens.

**No server can do it for a long keepalive.** The client has one connection, and the machine at its other end sends nothing. Another server has no connection to the client.
A silent machine and an idle topic then look the same to the client until a packet is due, so a pause of 2 s needs a packet on each idle connection at least every 2 s. A long keepalive asks for the opposite.

MQTT 5 lets the CONNACK impose a Server Keep Alive, in whole seconds, and MQTT 3.1.1 has no such field. One second would cost a ping per client and second, 3 million at the target's scale,
and the client's wait for the answer and before its reconnect would still come on top. This was not tried.

**Behind the [load balancer](../load-balancer.md).** HAProxy closes the connections of a silent host. MQTT clients that wait 1 s to reconnect resumed after 1.5 to 1.7 s, and missed nothing. `TestBalancerFreesTheListeningPhonesOfASilentHost` asserts the resume for clients without any keepalive.

**After a crash.** On a fleet, a few phones of a killed gateway also waited for their keepalive, most likely because [their resets were lost](../where-the-time-goes.md#a-crash-can-look-silent).
