# XMQ-7b: a refusal under another client ID does not fence the first copy

- **State:** open
- **Test:** `TestRefusalUnderAnotherClientIDFencesTheFirstCopy` in `internal/gateway/mqtt`
- **Known issue:** If a program retries an MQTT `counter` under a new client ID and that retry is refused, a paused gateway can still store the first copy, once. Keep the client ID.

The rest of [XMQ-7](bug-XMQ-7-own-retry-refused-and-stored.md), reproduced in the simulator.

Only a session orders two connections. Without one, the shard cannot tell the paused gateway's copy from the program's next retry. A fence on the counter itself would refuse both, and so break programs that
retry a refused counter.

**Not tried.** Such a fence could admit only the refused session until the first copy is too old, and close the connections of the others.
