# PRF-1: a reconnect after a gateway's death takes 12 log entries

- **State:** open
- **Test:** `TestReconnectAfterAGatewaysDeathTakesFewLogEntries` in `internal/testing/sim`
- **Known issue:** After a gateway's death, each MQTT phone's reconnect takes 12 log entries and about 0.7 ms of a gateway's CPU time. So 4,500 TLS phones per surviving core pause for 4.5 to 8.4 s, and for longer behind a load balancer.

Found by an independent model reviewer of the performance, with profiles and prototypes. The pause is UNL-43 of the project's earlier records.

**Cause.** The new gateway first assumes a new session, then sends the dead one two notices, and polls the record up to six times for a release that cannot come (`gateway/mqtt/takeover.go`).
The key exchanges, the token's signature and the rest of TLS take half of the CPU time.

**The test** counts the entries: 12.5, where four are needed. The simulator has no TLS, so only `bench/workloads/real-phones-failover.toml` shows the pause itself.

**Trials.** Without the wait, a reconnect took 5.2 entries, and the pause fell from about 4.2 s to 3.1 s. That prototype took one timeout for the proof of the death, which is unsafe: the proof must come from the shard's leader.
With TLS on the loop, cheaper key exchanges and the token in the session ticket too, the pause was 1.7 to 2.4 s.
