# PHO-9b: a forbidden publish was stored after its successor

- **State:** fixed
- **Test:** `TestForbiddenPublishIsNotStoredAfterItsSuccessor` in `internal/gateway/mqtt`
- **Change:** After `finalize`, a persistent MQTT 5 session also repeats a token's refusal, so that publish cannot follow one that a refreshed token permitted.

Found by an independent model tester, as the second trigger of [PHO-9](bug-PHO-9-refused-counter-follows-successor.md). A publish was forbidden, a refresh permitted the next one, and the answers were lost. Subscribers saw 2 before 1, as on 8b2de0e.

**Cause.** The session kept only the brokers' refusals.

**Fix.** It keeps those of the token too. The gateway's other refusals do not change with time.

**Scripts.** `forbidden_publish_follows_successor.py` holds.
