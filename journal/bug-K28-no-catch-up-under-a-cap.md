# K28: a restarted host may not catch up under a lasting cap

- **State:** open
- **Test:** `TestRestartedHostCatchesUpUnderALastingCap` in `internal/testing/sim`
- **Known issue:** If the whole network carries only a small part of the load, a restarted host can stay incomplete for minutes, and its shards tolerate one failure less.

From the project's earlier records. [congestion.md](congestion.md#a-restarted-host-under-a-lasting-cap) has the measurements and the earlier attempts.

The test restarts one of four simulated hosts, while a subscriber on it reads ever more topics from their start.

| Share of the publishes' traffic that the network carries | Repair |
|---|---|
| A quarter | Complete after 36 s |
| An eighth | 10 of 64 shards were incomplete after 90 s. It completed once the cap ended |

The recorded cause is that feeds and scans ignore a link's send window. No further fix was tried in this round.
The simulator has no Raft group for the catalog, so the catalog without a leader at 8 Mbit/s was not run again.
