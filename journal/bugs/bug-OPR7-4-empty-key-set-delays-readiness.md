# OPR7-4: after one empty key set, a host stayed unready for a minute

- **State:** fixed
- **Test:** `TestEmptyKeySetIsFetchedAgainAfterTheRetryDelay` in `internal/auth`

Found by an independent model tester. The identity provider listed no key while a host started, and then listed it again. The host was ready after 58 s.

**Cause.** The fix of UNL-33 made an empty set a successful fetch, so the next one followed after a minute. A token would have caused an earlier one, but a load balancer sends no client to an unready host.

**Fix.** A fetch without a usable key is repeated after 2 s, as a failed one is.

**Cost.** Each node asks such a provider every 2 s.
