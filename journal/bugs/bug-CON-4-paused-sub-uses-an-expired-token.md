# CON-4: a `sub` that is paused across its token's expiry exits

- **State:** fixed
- **Test:** `TestTokenIsReloadedBeforeEachDial` in `client`
- **Change:** `pub` and `sub` read `--token-file` before each dial. A dial that finds a new token waits 500 ms for a second read.

It was found by an independent model tester: the file had a valid token at SIGCONT, and `sub` exited with "token is expired".

**Cause.** The reconnect preceded the two periodic reads that a new token needs, and a connection ends once every server has refused its token.

**Fix.** Each dial makes those reads itself. A token source was rejected, since `sub` would then never exit for a refused token.

The test was seen to fail with the reload before the dial removed and its API kept: the reconnect had the first token.
