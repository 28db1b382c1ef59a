# UNL-5b: at the limit of dead letters, the messages behind a failing one expire

- **State:** open
- **Test:** `TestMessageBehindAFailingOneOutlastsTheLimitOfDeadLetters` in `internal/gateway/group`
- **Known issue:** At a shard's limit of dead letters, a failing message blocks its topic. The valid messages behind it expire, with a notice, unless an operator makes room within their window.

What remains of [UNL-5](bug-UNL-5-redelivered-dead-letters-expire.md), by an independent model reviewer.

**Cause.** A failing message that has no room as a dead letter keeps blocking its topic, and its successors age like any backlog. With an eighth of a window at the limit, the test's message is handled.

**Untried.** Memory is finite, so a fix must give up something else: the topic's order, or new publishes to it.
