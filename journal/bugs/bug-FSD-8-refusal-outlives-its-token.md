# FSD-8: the refusal of a replaced token could close a Conn

- **State:** fixed
- **Test:** `TestRefusalOfAReplacedTokenDoesNotCloseTheCore` in `internal/sdk/clientcore`
- **Change:** After `RefreshToken` or a new `--token-file`, a `Conn` ends only once every server has refused the new token.

An independent model tester suspected it from the code. The test confirms it; it was not run on processes.

**Cause.** A `Conn` without a token source ends when every server has refused its handshake. Those refusals outlived a change of the token, and one of a handshake that was under way during the change counted too. So the `Conn` could end although some servers, or all, had not seen the new token.

**Fix.** `Core.SetToken` clears the refusals, and the refusal of a hello with a replaced token does not count.
