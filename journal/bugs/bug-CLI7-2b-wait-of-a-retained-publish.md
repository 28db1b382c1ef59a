# CLI7-2b: a retained message's expiry omits the wait of its publish

- **State:** fixed
- **Test:** `TestWaitOfARetainedPublishCountsTowardItsExpiry` in `internal/gateway/mqtt`; `TestHeldRetainedPublishCarriesItsAge` in `internal/gateway/ingress`; `TestRetainedMessageExpiresByItsAge` in `internal/broker/topic`

What remained of [CLI7-2](bug-CLI7-2-attempts-restart-the-expiry.md), which an independent model tester found. A retained offer with an expiry of 5 s was delivered after a wait of 9 s.

**Cause.** A shard counted the expiry from the commit. An earlier start in the message alone would make subscriptions find it absent while reads and conditions still find it, which breaks leases.
Ingress did just that for a publish that it had held for a leader.

**Fix.** From peer protocol 7, the command has the age, and the shard subtracts it. One function gives both the age and the start in the message, also for a held publish.

**A conditional publish gets its whole interval,** by design. It acquires a lease, and the age is an estimate that can be too high, so the lease could end before its holder expects.

**Cost.** Up to 36 bytes in the log entry of a retained publish with an expiry that has waited for 1 ms or more.
