# CLI7-2b: a retained message's expiry omits the wait of its publish

- **State:** open
- **Test:** `TestWaitOfARetainedPublishCountsTowardItsExpiry` in `internal/gateway/mqtt`
- **Known issue:** If a publish with the retain flag and an expiry waits for a rate limit or an outage, its expiry starts only at its last attempt, so subscribers can get it late. Publish a command that must not run late without that flag.

What remains of [CLI7-2](bug-CLI7-2-attempts-restart-the-expiry.md). A shard counts the expiry from the commit. An earlier start in the message alone would make subscriptions find it absent while reads and conditions still find it, which breaks leases. A fix needs the age in the replicated command, and was not attempted.
