# COG-9c: the delayed discard of a deleted group removed a dead letter of its successor

- **State:** fixed
- **Test:** `TestDelayedDiscardOfADeletedGroupKeepsTheDeadLetterOfItsSuccessor` in `internal/gateway/group`
- **Change:** From peer protocol 7 on, a further request for a stored dead letter gives it a new ID.

An independent model reviewer suspected it from the fix of [COG-9b](bug-COG-9b-deletion-leaves-dead-letters.md). In the test, the deleting gateway is cut off after the deletion's commit. A new group with the same name gives up the same message, and has no dead letter once that gateway is back.

**Cause.** A discard is bounded by the IDs that it has counted, so that it removes nothing newer. But a shard has one dead letter per message, and acknowledged the new group's addition without a change, which left the old ID.

**Fix.** An addition whose request the shard does not remember moves the stored dead letter to a new ID, as it already did for a redelivered one. That needs no room, so no quota refuses it. A repetition still has no effect.

**Cost.** A message that is given up again after a seek moves to the end of the listing, with its latest attempts.
