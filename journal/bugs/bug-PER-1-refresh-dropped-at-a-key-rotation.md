# PER-1: a token refresh is dropped at a key rotation

- **State:** fixed
- **Test:** `TestRequestsAfterARefreshWaitForTheFetchOfItsKey` and `TestLatestRefreshAppliesAfterAnOutageOfTheKeys` in `internal/gateway`
- **Change:** Any number of tokens with a provider's new key wait up to 5 s for its fetch. An SDK's refresh usually delays its connection for at most 1 s, and applies within about a second of its key's arrival.

Found by an independent model tester: 16 of 20 clients that refreshed to a token of a new key kept the previous token's permissions and subscriptions.

**Cause.** Only four tokens could wait for a fetch, since each holds a goroutine. The gateway dropped the other refreshes, and a refresh has no answer.

**Fix.** While a fetch is pending, the gateway polls from its event loop, for first tokens too. After 1 s or a failed fetch, a refreshing connection continues, and the gateway verifies its latest refresh again each second.
Meanwhile, a publish or subscribe that the current token forbids gets a transient status, so the SDK repeats it.
