# CAT-1: a filter's catch-up competes with its own feed

- **State:** open
- **Test:** `TestFilterCatchesUpWithAFeedOfHalfItsLink` in `internal/testing/sim`
- **Known issue:** A filter that has fallen behind does not catch up while its traffic takes over half of its gateway's link, or while publishers saturate the cluster. If that lasts, it gets an `expired` gap.

In the test, a filter of 51 Mbit/s resumes 2 s behind on a link of 100 Mbit/s, and its backlog does not shrink. With real processes and saturating publishers, it got 78 to 89% of their rate.
There the subscriber shared a core with the publishers, so that figure may be the client's limit.

**Cause.** The gateway's feed keeps delivering live messages, which a subscription that is behind discards and later scans for. So each message crosses the link twice.

**Attempt.** A larger scan window raised the share under saturating publishers from about 25% ([catch-up.md](../catch-up.md)). It cannot help on a full link.
A fix must let a feed ask for the heads alone while all its subscriptions are behind, or keep the live messages on the gateway. Neither was built.
