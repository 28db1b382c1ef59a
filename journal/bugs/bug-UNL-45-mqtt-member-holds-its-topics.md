# UNL-45: an MQTT member that died with its gateway held its topics for 3 s

- **State:** fixed
- **Test:** `TestTopicsOfAnMQTTMemberMoveSoonAfterItsGatewaysDeath` in `internal/testing/sim`

An independent model reviewer measured 3.0 to 3.1 s, against the promised 2 s.

**Cause.** The coordinator gave such a member 3 s to reconnect.

**Fix.** It has 1.5 s, as an SDK member does. The topics moved after 1.44 s on real processes.

**Cost.** A member that reconnects more slowly gets other shards. A gateway that pauses for 1.5 s closes its MQTT members. If only the member's machine is silent, its topics still wait for its timeout, as documented.
