# KIT-3: a token of `RefreshToken` keeps the previous token's expiry

- **State:** fixed
- **Test:** `TestReconnectWithARefreshedTokenDoesNotWaitForTheSource` and `TestSourceReplacesARefreshedTokenBeforeItsExpiry` in `client`
- **Change:** With a token source, a token of `RefreshToken` serves reconnects until its own `exp`, and the source is called before that.

Found by an independent model tester: a Conn with a valid token did not reconnect while its source failed, and one with a short-lived token lost its connection.

**Cause.** Only the source's results set the times of the expiry and the refresh.

**Fix.** `RefreshToken` reads `exp`. It can only advance the source's next call. A token that has expired by the client's clock changes neither time.
