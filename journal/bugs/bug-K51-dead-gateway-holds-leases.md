# K51: a dead gateway's group members hold their topics for up to 3.5 s

- **State:** fixed
- **Test:** `TestGroupMovesTheTopicsOfADeadGateway`, `TestTopicsOfAnMQTTMemberMoveSoonAfterItsGatewaysDeath` in `internal/testing/sim`
- **Change:** An SDK member that dies with its gateway is replaced after 1.5 s. So is an MQTT member, since [UNL-45](bug-UNL-45-mqtt-member-holds-its-topics.md).

After a gateway's death, the topics of its consumer group members paused for up to 3.5 s.

From the project's earlier records. An independent model tester measured 3.56 s on real processes, and the test 2.8 s.

**Cause.** The others take over only when the gateway's heartbeat record has expired, after 3 s. A reset connection does not prove that the gateway has stopped delivering, so an earlier takeover could give one topic to two members.
A worker that survives reconnects, and its topics move within 100 ms of that.

**Failed attempt.** A timeout of 1.5 s, with renewals every 250 ms, cut the test's pause to 1.5 s. But a gateway that was paused for 2 s then lost its member, and another member got all four messages whose calls were still running.
`TestMemberKeepsItsLeasesWithOneHeartbeatRecord` shows that. No other node can tell such a pause from a machine's death.

Proof of a death, such as the supervisor's, would add little. It exists only if the gateway's machine survives, and then its workers normally do too and reconnect.

**Fix.** The worker is the member, and shows through a second host that it is alive ([group-coordinator](../group-coordinator.md)). So a gateway's pause no longer needs a long timeout.

The record's other case, a shard that continued 49 s after a drain had timed out, is [K18](bug-K18-drain-timeout-repeats-call.md).
