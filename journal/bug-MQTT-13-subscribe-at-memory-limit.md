# MQTT-13: a SUBSCRIBE at a full gateway gets a final failure code

- **State:** fixed
- **Test:** `TestSubscribeAtAFullGatewayClosesOnlyALightClient` in `internal/gateway/mqtt`
- **Change:** If other clients have filled a gateway's memory, a SUBSCRIBE closes the connection so that the client retries, instead of failing for good. A subject that is above its own share still gets Quota exceeded. It needs no `finalize`.

A lead of an independent model tester, reproduced in the simulator: each of 100 clients got Quota exceeded, however little it held. Stock clients never repeat a refused SUBSCRIBE.

**Cause.** The gateway made no difference between a subject's share and a full pool.

**Fix.** A subject that would hold under 1/64 of the pool gets a plain close, as at its CONNECT. There was no script.
