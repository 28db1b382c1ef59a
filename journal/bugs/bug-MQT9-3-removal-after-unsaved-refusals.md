# MQT9-3: at its share, a session could not remove a retained message after a refused update

- **State:** fixed
- **Test:** `TestRetainedMessageIsRemovedAfterRefusalsThatItsSessionCannotSave` in `internal/gateway/mqtt`

An independent model tester had two updates of each of 10 retained topics refused. All 10 removals then got 0x97 too.

**Cause.** The fix of [REC9-1](bug-REC9-1-refusals-make-a-session-unsavable.md) refuses each publish to a topic whose refusals do not fit the session's record.

**Fix.** A removal at QoS 1 without a counter goes to its shard all the same. Answers keep their order, so a client that has missed the refusal repeats the removal too, and its second copy is stored last.

**Cost.** If the repeated update is accepted, subscribers see the removal before and after it, as with a clean session. A removal at QoS 0 or 2, or with a counter, is still refused in that state: it would not be stored again, so the update would outlast it ([MQT9-3b](bug-MQT9-3b-removal-that-is-not-stored-again.md)).
