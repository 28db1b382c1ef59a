# PHO-12: a repetition with a counter was refused, and a paused gateway stored its first copy

- **State:** fixed
- **Test:** `TestRefusedRepetitionWithACounterIsUnknownWhileItsFirstCopyWaits` in `internal/gateway/mqtt`
- **Change:** A refused MQTT 5 publish with a `counter` and the DUP flag gets reason 0x80, which means unknown, since an earlier connection's copy can still be stored.

Found by an independent model tester. The client got 0x97, and the message was delivered 11 s later.

**Cause.** A broker refuses a publish for its memory before the append, so the repetition never fences the earlier connection.

**Fix.** The mitigation of [PHO-5](bug-PHO-5-stored-publish-gets-a-refusal.md). The answer is still a failure code, which is [PHO-5b](bug-PHO-5b-unknown-outcome-is-a-failure-code.md).

**Scripts.** `refused_publish_stored_by_paused_gateway.py` now gets 0x80 for the delivered publish. It still exits with 1, since it takes every failure code for a refusal.
