# SAV7-3: after two shutdowns before `finalize`, `WithRetained` skips stored successors

- **State:** open
- **Test:** `TestSuccessorsAreReadAfterTwoShutdownsBeforeTheFinalization` in `internal/testing/sim`
- **Known issue:** If a cluster is shut down twice within one window before `finalize`, `WithRetained` gets an `expired` notice instead of the messages that followed a retained one before the first shutdown. It ends with that window.

Found by an independent model tester of the fix for API-6. Version 6 has one mark for a successor that has expired and for one that is in an archive. Version 7 corrects it
only if the topic's latest archived head has the retained message's epoch, and a message between the shutdowns has a later one.

Tried and failed: ignoring the mark whenever the archived head is at least that late. It passes this test, but `TestEveryReadIsEqualWithAndWithoutShutdowns` then finds expired
successors without a notice, which is worse. Left to try: ask the first archive, whose copy of the mark is exact, before the page gives the notice.
