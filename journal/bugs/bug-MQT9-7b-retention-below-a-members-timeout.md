# MQT9-7b: with a retention of seconds, a failed message can expire before its dead member is replaced

- **State:** open
- **Test:** `TestFailedMessageWithARetentionOfSecondsOutlastsItsGateway` in `internal/gateway/group`
- **Known issue:** With a retention below about 30 s, a failed message can expire without a dead letter if the gateway of its group's last member dies just before the message is due. Use a longer retention, or members on two gateways.

What remains of [MQT9-7](bug-MQT9-7-idle-group-is-announced-late.md). The announcement takes 1.5 to 2 s, and the member's timeout another 1.5 s or 3 s, while the margin is a fifth of the retention.

A margin of at least that time would cover it. It was not tried: under a rule of 10 s it takes half of a message's time for attempts from every group, without any fault, and it cannot serve a rule below 5 s.
