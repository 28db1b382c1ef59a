# Leads that nobody has traced

Independent model testers named these, and had no time for them. None is confirmed as a bug.

| Area | Lead |
|---|---|
| Beyond f | In two runs with rapid losses, one HTTP idempotency key got two positions; probably no survivor had it ([K9](bug-K9-state-reverts-beyond-f.md)) |
| Beyond f | Evicted groups were not tried |
| Upgrade | `WithRetained` skipped messages in a rolling upgrade; probably SDK-8, whose fix needs `finalize` |
| Pauses | Phones paused for 2.13 s beside a starved host, in one of nine trials |
| Pauses | MQTT and group clients paused for up to 6.4 s under random faults; probably PAU-8 and K51 |

## Traced without a find

| Lead | Result |
|---|---|
| Acknowledgments without a position, and a stale latest message, in mixed clusters | The first end at `finalize` (HIST-5). The second showed only beside gateways of 8b2de0e, in four runs |
| Brokers of 8b2de0e take all three ranks that call an unlinked machine | Not reproduced in 40 trials |
| A `group delete` that races a join fails, yet causes gap notices | It did in 6 of 46 races, and no message was missed. The manual says that a failed deletion can be partial |
| WebSocket connections skip the wait of [SES-6b](bug-SES-6b-late-connect-from-a-syn-cookie.md) | They need none: their age counts from the gateway's answer to the upgrade, which a client awaits. With SYN cookies and no timestamps, no late CONNECT won at any of four points of failure |
| A will waits for its subject's rate | It follows a publish that its client sent before the close, and that one waited for 28 s. The manual says so |
| Under faults, one session had Session Present = 0 after its SUBACKs | Not reproduced: two records of 8 minutes with random faults checked that rule for about 48,000 subscriptions. The manual permits it if the SUBSCRIBE preceded the CONNACK |
| Beyond f, 14 to 19 of 60 resuming MQTT connections were closed, and their wills published | Their CONNECT had waited for its shard, whose time stood still, so the session's last connection might have been the later one. They got no CONNACK, as the manual says, and the wills were the previous connections' delayed ones. Clients that connect again have none. Other runs showed [RSM-2](bug-RSM-2-returning-brokers-isolate-a-gateway.md) |
| A wildcard's retained message is repeated after its successors | In all six traced cases, the previous gateway was killed, paused, cut off or delayed before its final save. At QoS 0, that is [K16](bug-K16-repeated-deliveries.md) |
