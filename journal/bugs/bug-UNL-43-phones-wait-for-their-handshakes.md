# UNL-43: a dead gateway's phones pause for more than 2 s

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestReconnectAfterAGatewaysPowerCutTakesFewLogEntries` in `internal/testing/sim`
- **Known issue:** After a gateway's kill, each MQTT phone's reconnect takes 0.6 to 0.8 ms of a gateway's CPU time, mostly for TLS. So 4,500 phones per surviving core pause for about 3 to 4 s, or 5 to 7 s with traffic, and for longer behind a load balancer. If the gateway's machine has failed, each reconnect also waits 250 ms and takes about 12 log entries.

The rest of [PRF-1](bug-PRF-1-reconnect-waits-for-a-dead-gateway.md). [Handshakes](../handshakes.md#what-a-reconnect-costs-now) has the pauses and the profile, and [the exit proof](../exit-proof.md) says why a silent gateway is awaited.

**The test** covers only the entries. The simulator has no TLS, so only `bench/workloads/real-phones-failover.toml` shows the pause itself.
