# KIT-4: `pub` discards its input after its Conn has ended

- **State:** fixed
- **Test:** `TestPubStopsReadingOnceItsConnHasEnded` in `cmd/hivelane`
- **Change:** Once every server has refused its token, `pub` exits with 1 at its next line instead of refusing the rest of its input.

Found by an independent model tester, who renewed `--token-file` 2 s after the expiry.

**Cause.** `pub` took the closed Conn's error for the refusal of one line. It now stops reading, as `sub` exits, so that a supervisor can restart it.
