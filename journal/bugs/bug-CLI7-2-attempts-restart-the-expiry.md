# CLI7-2: Each attempt restarts a message's expiry

- **State:** fixed
- **Test:** `TestWaitForTheRateLimitCountsTowardTheExpiry` in `internal/gateway/mqtt`

An independent model tester found it. A request arrived after its deadline, and an MQTT offer of 2 s after 14 s, both as
fresh messages.

Ingress stamped the start of the expiry at each attempt. Each attempt now brings its message's age. An MQTT connection dates
the input that waits, to within 250 ms. The SDK sends the gateway's clock at which it queued the message
(`TestExpiryStartsWhenThePublishIsQueued`). That is in a header which 9bf675b9 removes, so no version is negotiated.

The SDK's estimate of that clock lags by the delay of the last Pong, which would expire messages early behind a backlog. So
it adds that Pong's excess over the fastest one.

A retained message keeps the start at its attempt, since its shard counts from the commit
([CLI7-2b](bug-CLI7-2b-wait-of-a-retained-publish.md)). Programs with the SDK of 9bf675b9
are unchanged, and the time for which a publish waits for space in the SDK's buffer does not count.

Cost: a throttled MQTT connection reads its socket ahead after 250 ms instead of after up to 5 s.
