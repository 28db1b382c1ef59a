# LIM-3c: new messages expire during a load if the brokers cannot keep them

- **State:** open
- **Test:** `TestMessagesThatALoadKeepsGiveWayToPublishes` in `internal/testing/sim`
- **Known issue:** If the brokers need longer to read their files than a topic's retention, and the messages published meanwhile fill their memory or a topic's quota, a reader that waits for saved messages gets an `expired` gap for the first new ones.

What remains of [LIM-3b](bug-LIM-3b-new-messages-expire-behind-the-load.md).

**No fix is possible.** The reader cannot take the new messages before the old ones, and the brokers have no room for them. So either they go or publishes are refused.
They have had their whole retention by then, and no reader's wait may refuse publishers. The test also checks that none is refused.

**Final verdict.** Each message must be in memory, on a disk, or gone, and the memory is full by assumption. That leaves three other policies, which were compared by reasoning:

| Policy | Result |
|---|---|
| Write the new messages to the disk | That disk is what the reader waits for, so the writes prolong the load. If publishes outpace it, nothing ever ends the wait. |
| Deliver the new messages first | It breaks the order of a topic. |
| Drop the saved messages instead | The reader gets the same gap, for messages that have not had their retention. |
