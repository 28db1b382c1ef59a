# CON-7: a running call of a token source replaces the token of `RefreshToken`

- **State:** fixed
- **Test:** `TestRunningSourceCallDoesNotReplaceARefreshedToken` in `client`
- **Change:** A token source call that began before a `RefreshToken` no longer replaces its token, and only schedules the next call.

It was found by an independent model tester: the older token lacked a trip's permission, and ended that subscription.

**Cause.** Tokens were ordered by the start of their calls, and `RefreshToken` recorded no time.
