# GRP-8: a group was shown and redelivered another group's dead letters

- **State:** fixed
- **Test:** `TestRedeliveryOmitsTheDeadLettersOfAnotherGroupWithTheSameName` in `internal/gateway/group`, `TestDeadLettersAreCountedByTheirGroupInSteps` in `internal/broker/topic`
- **Change:** A dead letter has the header `dead-letter-group`, so groups with one name no longer share counts and redeliveries. Listing groups now reads their dead letters.

Found by an independent model tester at 8b2de0e.

**Cause.** A dead letter named only its group's name, in its topic.

**Fix.** A header has the group's ID. A redelivery selects by it, and the count reads the dead letters in bounded steps. Those of the previous release name no group, and count for each until they expire.
Another topic level would need no reads, but would break every permission and filter on dead letters. `TestDeadLetterWithEvidence` expects the new header.

`redeliver_other_groups_dead_letters.py` and its control exit with 0.
