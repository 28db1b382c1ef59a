# CLI-13: a full gateway answers a light client's SUBSCRIBE with a final failure code

- **State:** fixed
- **Test:** `TestSubscribeAtAFullGatewayClosesOnlyALightClient` in `internal/gateway/mqtt`
- **Change:** If other clients have filled a gateway's memory, a SUBSCRIBE closes the connection so that the client retries, instead of failing for good. A subject that is above its own share still gets Quota exceeded. It needs no `finalize`.

Found by an independent model tester. A client without subscriptions got Quota exceeded for 10 topics that the other gateway granted. Stock clients never repeat a refused SUBSCRIBE.

**Cause.** The gateway made no difference between a subject's share and a full pool.

**Fix.** A subject that would hold under 1/64 of the pool gets a plain close, as at its CONNECT.

**Scripts.** `subscribe_refused_at_gateway_limit.py` and its control hold. In that run the client was granted its topics, so only the test shows the close.
