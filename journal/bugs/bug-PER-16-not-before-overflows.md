# PER-16: a token with a huge `nbf` is valid at once

- **State:** fixed
- **Test:** `TestVerifyTokenChecksSignatureAndClaims` in `internal/auth`
- **Change:** A token whose `nbf` is too large for a time is refused.

Found by an independent model tester, with `nbf` = 1e19. It needs a valid signature.

**Cause.** The JWT library converts the number to 64 bits without a check, which gives a time before the year 1.

**Fix.** Such a time is refused. The same overflow in `exp` already refused the token as expired.
