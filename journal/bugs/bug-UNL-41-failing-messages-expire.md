# UNL-41: failing messages expired before they became dead letters

- **State:** fixed
- **Test:** `TestFailedMessageBecomesADeadLetterBeforeItExpires` in `internal/gateway/group`

An independent model reviewer failed one message on each of 3,000 topics, under a window of 30 s. None became a dead letter, and all expired.

**Cause.** Retries took turns at 100 per second, and nothing related them to the window.

**Fix.** That rate applies only during an outage, and a message that has failed is given up shortly before its retention ends; see [retries](../retries.md). All 3,000 became dead letters.

**Cost.** An outage that lasts for a whole window now fills the dead letters, where it gave a gap. The age is estimated from the timestamp; GRP7-3 removed the downtime of a shutdown from it. If that estimate is beyond the window at the first failure, the rule does not apply.
