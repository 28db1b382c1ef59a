# GRP7-6d: under a retention rule, a failed message can still expire without a dead letter

- **State:** open
- **Outcome:** not reached
- **Test:** `TestFailedMessageBecomesADeadLetterIfItsGatewayLearnsOfARuleLate` in `internal/gateway/group`
- **Known issue:** A failed message can expire with a gap notice, and no dead letter, if a new retention rule of a few seconds removes it before its gateway has learned of the rule and read it. Under a rule or after a loss beyond f, so can one whose timestamp is from a wrong clock.

What remains of [GRP7-6b](bug-GRP7-6b-group-without-members.md) after [GRP7-6e](bug-GRP7-6e-failed-messages-outlast-their-gateway.md). The test runs the first case.

**A new rule: two fixes are worse.** A dead letter needs a reread, and the message lasts for the rule's time from the moment at which its shard has the rule.
A shard that waited for the groups' gateways would keep messages beyond a rule for as long as one is cut off, and an operator sets such a rule to free memory or to erase data.
A hidden copy at each first failure costs a reread and two log entries per message during a dependency's outage, and fills the dead letters' quota with messages that later succeed.

**One fix is left, and was not built.** A gateway has the rules only from the catalog's leader. A broker could send them too, which would cover a gateway that reaches the shard but not that leader. It needs a new peer frame, and an order between two sources of rules across a rollback of the catalog. It would not cover a gateway that is cut off from the shard, or a wrong timestamp.

**A wrong timestamp.** A rule, and the archive of a loss, count outages, so log time gives no age for them, and no other clock is stored with a message.
If the timestamp is older than the retention at the first failure, the age now counts from that failure. That is in time unless the message had waited for longer than the margin before it.
Giving such a message up at once would be certain, but would turn every failure into a dead letter while one gateway's clock is behind.
