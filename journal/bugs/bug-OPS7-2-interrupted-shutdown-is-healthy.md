# OPS7-2: after an interrupted `shutdown`, no client could connect, and `status` said healthy

- **State:** fixed
- **Tests:** `TestShutdownGoesOnWithoutItsCommand` in `internal/node/admin`, `TestNothingAgesDuringTheDrainOfAShutdown` in `internal/testing/sim`

Found by an independent model tester. Ctrl-C during the drain ended the shutdown before the catalog had recorded it, and only that record made a broker report a problem.

The node now finishes a shutdown without its command. For the case that this node dies, each broker reports the critical problem from the drain on.
That problem had the reason `shards_unavailable`, whose alert reads a count of shards that was 0, so no shipped alert fired (OPS7-6). It now has the reason `shutting_down`,
which the alert for critical problems covers.
