# XMQ-7: a program's retry of a counter was refused, and its first copy stored

- **State:** fixed
- **Test:** `TestRefusalOfACounterFencesItsFirstCopy` in `internal/gateway/mqtt`
- **Change:** None: the entry of PHO-12 covers it.

Found by an independent model tester, as the rest of [PHO-12](bug-PHO-12-refused-counter-stored-later.md). Libraries let no program set the DUP flag.

**Fix.** The lookup of PHO-12 does not depend on that flag. [XMQ-7b](bug-XMQ-7b-retry-under-another-client-id.md) is what remains.

**Scripts.** `counter_retry_refused_and_stored.py` gets 0x97 and no delivery.
