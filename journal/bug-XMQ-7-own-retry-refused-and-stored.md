# XMQ-7: a program's retry of a counter was refused, and its first copy stored

- **State:** open
- **Test:** `TestRefusedRepetitionWithACounterIsUnknownWhileItsFirstCopyWaits` in `internal/gateway/mqtt`
- **Known issue:** PHO-12 also applies to a program's own retry, which has no DUP flag. Under the same client ID it gets 0x80 too.

Found by an independent model tester, as the rest of [PHO-12](bug-PHO-12-refused-counter-stored-later.md). Libraries let no program set the DUP flag.

**Mitigation.** The outcome is also unknown while the client ID's earlier connection may still publish, for up to 150 s. The answer is still a failure code.

**Scripts.** `counter_retry_refused_and_stored.py` now gets 0x80.
