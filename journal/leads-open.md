# Leads that nobody has traced

Independent model testers named these, and had no time for them. None is confirmed as a bug.

| Area | Lead |
|---|---|
| Upgrade | Mixed clusters gave acknowledgments without a position and one stale latest message, probably R5 and R3 on gateways of 8b2de0e |
| Upgrade | With a survivor of 8b2de0e, `groups` reported 0 of 160 pending messages |
| Upgrade | Brokers of 8b2de0e can take all three ranks that call an unlinked machine |
| Beyond f | Evicted groups were not tried |
| Groups | A `group delete` that races a join fails, yet causes gap notices |
| Checkpoints | The SDK of 8b2de0e with overlapping partitions and saves under 900 ms apart was not tried, nor were concurrent saves on a slow link |
| MQTT | Twelve busy topics beside twelve wildcards delayed a quiet topic of that connection by 6 to 8 s; 8b2de0e is worse |
| Pauses | Under single faults, MQTT clients paused for up to 3.9 s, and a group with changing members for 6.7 s on a busy machine |

## Limits of fixes

These follow from the code, and no test shows them yet.

| Fix | Limit | Attempt to show it |
|---|---|---|
| [VSE-6](bug-VSE-6-queued-topic-message-evicts-clients.md) | A topic's message above 32 KiB can starve behind a wildcard while the gateway's buffers are over an eighth full | It arrived in three simulated cases beside stalled clients |
| [LOG-2](bug-LOG-2-retained-progress-overflows.md) | Retained progress with long names can exceed a session's 512 KiB | The test acknowledged out of order, so its control failed too |
| [SES-6](bug-SES-6-late-connect-without-timestamps.md) | A connection from a SYN cookie has no age | None |
