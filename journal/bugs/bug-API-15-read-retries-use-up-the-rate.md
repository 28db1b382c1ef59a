# API-15: The SDK's retries of one read use up the token's rate

- **State:** fixed
- **Test:** `TestUnansweredReadUsesNoRate` in `internal/gateway`

An independent model tester found it. With a token of 5 requests per second, a subject's only read failed with
`ErrRateLimit` after 0.1 s without a majority.

The gateway charged each attempt. It now refunds one that gets a transient answer. Taking the refusal of a retry as
transient was rejected, since the retries would still have used the rate of the subject's publishes.
