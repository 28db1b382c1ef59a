# APP-9: a refreshed token of another subject stores publishes twice

- **State:** fixed
- **Test:** `TestRefreshKeepsTheSubject` and `TestLateTokenDoesNotReplaceANewerOne` in `client`
- **Change:** `RefreshToken` returns `ErrForbidden` for a token of another subject, and a token source's is ignored. A slow call of the source no longer replaces a later call's token. It needs the new SDK.

It was found by an independent model tester: the token file of a running `pub` got another subject, and 58 of 2,603 lines were stored twice.

**Cause.** The gateway closed the connection, but the SDK reconnected with that token. A producer ID is bound to its subject, so the repeated publishes looked new.

**Fix.** The SDK compares the tokens' `sub` claims, and keeps the old token.

**Elsewhere.** The same tester suspected that a source's late result replaces a newer token. The second test showed it.

**Scripts.** `refresh_changes_subject.py` and its control exit with 0.
