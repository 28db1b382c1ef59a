# LIM-3c: new messages expire during a load if the brokers cannot keep them

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestMessagesThatALoadKeepsGiveWayToPublishes` in `internal/testing/sim`
- **Known issue:** If the brokers need longer to read their files than a topic's retention, and the messages published meanwhile fill their memory or a topic's quota, a reader that waits for saved messages gets an `expired` gap for the first new ones.

What remains of [LIM-3b](bug-LIM-3b-new-messages-expire-behind-the-load.md).

**The conflict.** The reader cannot take the new messages before the old ones, and the brokers have no room for them. So either they go or publishes are refused.
They have had their whole retention by then, and no reader's wait may refuse publishers. The test also checks that none is refused.

**Two attempts,** with the test's workload on five seeds: 400 publishes in 26 s, during a load of 30 s, with a retention of 10 s.

| The kept messages expire | Refused publishes | Messages received of 801 | Gap |
|---|---|---|---|
| Once a broker announces pressure, as today | 0 | 494 to 504 | `expired` |
| Once a broker is exhausted | 146 | 655 | None but `restart` |
| Never during the load | 146 | 655 | None but `restart` |

Both remove the gap, and refuse over a third of the publishes. The publisher reaches its share at 61 to 63% of the memory, so exhaustion never comes. One waiting reader would thus stop every heavy publisher of its brokers, for as long as the disks take. Neither was kept.
To charge the kept messages to nobody would take the reserve of the light clients, and only move the limit.

**Other policies.** Each message must be in memory, on a disk, or gone, and the memory is full by assumption. That leaves three other policies, which were compared by reasoning:

| Policy | Result |
|---|---|
| Write the new messages to the disk | That disk is what the reader waits for, so the writes prolong the load. If publishes outpace it, nothing ever ends the wait. |
| Deliver the new messages first | It breaks the order of a topic. |
| Drop the saved messages instead | The reader gets the same gap, for messages that have not had their retention. |
