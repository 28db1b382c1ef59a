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
