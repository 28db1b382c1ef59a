# Leads that nobody has traced

Independent model testers named these, and had no time for them. None is confirmed as a bug.

| Area | Lead |
|---|---|
| Beyond f | In two runs with rapid losses, one HTTP idempotency key got two positions; probably no survivor had it ([K9](bug-K9-state-reverts-beyond-f.md)) |
| Beyond f | Evicted groups were not tried |
| Upgrade | Before `finalize`, one will of 16,666 connections followed a pipelined DISCONNECT |
| Upgrade | `WithRetained` skipped messages in a rolling upgrade; probably SDK-8, whose fix needs `finalize` |
| MQTT | WebSocket connections skip the wait of [SES-6b](bug-SES-6b-late-connect-from-a-syn-cookie.md) |
| Pauses | MQTT and group clients paused for up to 6.4 s under random faults; probably PAU-8 and K51 |

## Traced without a find

| Lead | Result |
|---|---|
| Acknowledgments without a position, and a stale latest message, in mixed clusters | The first end at `finalize` (HIST-5). The second showed only beside gateways of 8b2de0e, in four runs |
| Brokers of 8b2de0e take all three ranks that call an unlinked machine | Not reproduced in 40 trials |
| A `group delete` that races a join fails, yet causes gap notices | It did in 6 of 46 races, and no message was missed. The manual says that a failed deletion can be partial |
