# FLD-6: keys were trusted after a redirect to plain HTTP

- **State:** fixed
- **Test:** `TestFetchFollowsOnlyRedirectsWithTLS` in `internal/auth`
- **Change:** A redirect of `--jwks-url` to plain HTTP fails the fetch. If your provider does that, set the final HTTPS URL.

Found by an independent model tester at 8b2de0e.

**Cause.** `ValidateJWKS` checked only the first URL, and the default client follows any redirect.

**Fix.** `CheckRedirect` requires `https` at every step. The node keeps its previous keys and lists the problem.

`jwks_redirect_to_http.py` and its control exit with 0. The test fails without the check.
