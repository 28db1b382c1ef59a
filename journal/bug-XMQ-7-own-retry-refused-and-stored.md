# XMQ-7: a program's retry of a counter was refused, and its first copy stored

- **State:** fixed
- **Test:** `TestRefusedRepetitionWithACounterIsUnknownWhileItsFirstCopyWaits` in `internal/gateway/mqtt`
- **Change:** For up to 150 s after an MQTT connection that did not release its session, a refused publish with a `counter` gets 0x80 even without the DUP flag.

Found by an independent model tester, as the rest of [PHO-12](bug-PHO-12-refused-counter-stored-later.md). Libraries let no program set the DUP flag.

**Fix.** The outcome is also unknown while the client ID's earlier connection may still publish. [PHO-5b](bug-PHO-5b-unknown-outcome-is-a-failure-code.md) has what remains.

**Scripts.** `counter_retry_refused_and_stored.py` now gets 0x80.
