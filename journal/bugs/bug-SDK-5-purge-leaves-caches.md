# SDK-5: a purge leaves the gateways' caches

- **State:** fixed
- **Test:** `TestCacheServesNoRemovedMessageAfterItsLease` in `internal/gateway/egress`
- **Change:** Gateways and relays serve no purged message once `purge` has returned, and no expired one after 1 s. `purge` takes 1.25 s longer, and a hot topic's resumes cost about one fetch per second; it needs no `finalize`.

It was found by an independent model tester: 15 s after a purge of a topic with 70 subscriptions, `WithEarliest` received all 5 messages.

**Cause.** Egress served a topic's recent messages from its cache for 2 minutes, and never learns of a removal.

**Fix.** A cached message has a lease of 1 s (`wire.CacheLease`). After that it is served only if a fetch of the last second has found it, or an earlier message of the topic, still stored. Every
removal takes a topic's oldest messages first, so one fetch covers all later ones. The purge waits for the lease before it reports success.

A notice from the brokers was rejected. A retention rule advances ten times per retention, so it would need a frame for each feed each time, and relays would have to forward it.

**Elsewhere.** The lease also covers a resume, a small topic with a lagging subscription, and the page of a blocked subscriber. Filters have no cache. What is already queued for one subscriber still arrives.

**Cost.** If every replica has lost a message that is older than 1 s, the cache no longer hides that, and the subscriber gets a `lost` notice.

**Scripts.** `purged_messages_served_from_cache.sh` and its control exit with 0. The case also holds with the previous release's SDK.
