# GIN-3: an early token refresh refused publishes that would have passed in time

- **State:** fixed
- **Test:** `TestNarrowerRefreshJustBeforeTheExpiryFollowsTheBacklog` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of a fix of [PER-3b](bug-PER-3b-refresh-behind-throttled-publishes.md). Of 200 publishes, 166 to 168 arrived, and a refresh that forbade the will got no PUBACK.

**Cause.** The new token took effect 0.5 s before the previous one expired.

**Fix.** That fix was undone.
