# PHO-12: a repetition with a counter was refused, and a paused gateway stored its first copy

- **State:** open
- **Test:** `TestRefusedRepetitionWithACounterIsUnknownWhileItsFirstCopyWaits` in `internal/gateway/mqtt`
- **Known issue:** A paused gateway can still store an MQTT publish with a `counter` whose repetition a full broker has refused. The repetition gets 0x80.

Found by an independent model tester. The client got 0x97, and the message was delivered 11 s later.

**Cause.** A broker refuses a publish for its memory before the append, so the repetition never fences the earlier connection.

**Mitigation.** That of [PHO-5](bug-PHO-5-stored-publish-gets-a-refusal.md). The answer is still a failure code, and that entry names the fix that was not tried.

**Scripts.** `refused_publish_stored_by_paused_gateway.py` now gets 0x80 for the delivered publish. It still exits with 1, since it takes every failure code for a refusal.
