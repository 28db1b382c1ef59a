# K11: two overloaded fleets reported lost messages

- **State:** not reproduced
- **Test:** `TestOverloadWithFaultsLosesNoMessage` in `internal/testing/sim`
- **Change:** None.

From the project's earlier records. Two runs of the benchmark reported 1,106 and 19,600 lost messages, both after a drain of 8 s had timed out ([fleet.md](../fleet.md)).

The test offers three times the capacity to five simulated hosts, kills and restarts one, and then pauses every node for a quarter of the time.
Every subscription received consecutive sequence numbers, and every acknowledged publish was delivered. The last deliveries arrived more than 6 s after the load had ended, with a p99 of 15 s.
So a short drain can miss messages that are only late. The fleets themselves were not run again, and their records cannot decide the question.
