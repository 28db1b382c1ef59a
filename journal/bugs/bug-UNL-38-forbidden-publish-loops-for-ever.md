# UNL-38: a forbidden MQTT 3.1.1 publish looped without any error

- **State:** fixed
- **Test:** `TestReconnectLoopEndsWithARefusingConnack` in `internal/gateway/mqtt`

An independent model reviewer published once to a forbidden topic with Paho and MQTT 3.1.1. The phone reconnected every 2 s, and its program got no error.

**Cause.** MQTT 3.1.1 cannot refuse a publish, and an acknowledgment would hide its loss.

**Fix.** After four such connections with one token, the gateway refuses one CONNECT with the return code 5. Refusing until the token changes was rejected: it would also exclude an application that has dropped the publish.

**Cost.** A library that stops at a refusing CONNACK then stops, with that error. Any other goes on, and reports the code at every fifth connection. Each gateway counts for itself, and forgets after a minute, so a client that rarely meets the same one is refused later or never.
