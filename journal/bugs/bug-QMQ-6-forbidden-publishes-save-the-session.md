# QMQ-6: each forbidden QoS 2 publish saved its session

- **State:** fixed
- **Test:** `TestForbiddenPublishIsSavedOnlyAtARefresh` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the fix of [PHO-9b](bug-PHO-9b-forbidden-publish-follows-its-successor.md). Eight clients caused 7,498 MiB of cluster traffic in 20 s, instead of 22.

**Cause.** Each such refusal wrote a record with up to 1,024 refusals, and no rate limits a forbidden publish.

**Fix.** It stays local until a token refresh, or a permitted publish at QoS 2 or with a `counter`. So the test of [QMQ-1](bug-QMQ-1-saved-refusal-answers-a-stored-retry.md) now has a refresh.
