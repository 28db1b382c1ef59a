# CON-7: a running call of a token source replaces the token of `RefreshToken`

- **State:** fixed
- **Test:** `TestRunningSourceCallDoesNotReplaceARefreshedToken` in `client`
- **Change:** The SDK ignores the result of a token source call that began before a `RefreshToken`, and calls the source again.

It was found by an independent model tester: the older token lacked a trip's permission, and ended that subscription.

**Cause.** Tokens were ordered by the start of their calls, and `RefreshToken` recorded no time.
