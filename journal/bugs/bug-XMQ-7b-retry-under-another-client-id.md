# XMQ-7b: a refusal under another client ID does not fence the first copy

- **State:** documented, and no fault of the server: the first attempt had an unknown outcome, and is stored once.
- **Test:** `TestRefusalFencesOnlyItsOwnClientID` in `internal/gateway/mqtt`
- **Behavior:** If a program retries an MQTT `counter` under a new client ID and that retry is refused, a paused gateway can still store the first copy, once. Keep the client ID.

The rest of [XMQ-7](bug-XMQ-7-own-retry-refused-and-stored.md), reproduced in the simulator.

## Failed attempts

A fence on the counter was built: each refusal blocked that `producer_id` up to its counter, except for the sessions that had got a refusal. In the simulator, the test's first copy was then dropped.
But without any fault, a program that retried the refused counter with a valid token and a further client ID had its connections closed for 186 s, where it now gets a PUBACK at once. That is the usual next step of the programs that this bug concerns, so the fence was left out.
By reasoning, it was also incomplete: a session that had once been refused could still hold the first copy.

## Why no fix is possible

Only a session orders two connections. If a proxy delays a CONNECT and its PUBLISH until after the refusal, they are the same bytes at the same time as the program's next retry. So a fence must refuse both or neither.
