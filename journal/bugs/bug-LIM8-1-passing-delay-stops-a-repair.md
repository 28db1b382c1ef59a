# LIM8-1: a passing delay stopped a zone's repair for 10 minutes

- **State:** fixed
- **Test:** `TestCapacityFromBeforeALossStopsNoRepair` in `internal/broker`

Found by an independent model tester, in the [pacing of repairs](../repair-pacing.md). No release had it. Two brokers of an almost idle cluster had a backfill during a delay of 150 ms. After a zone's loss, no copy started, and `status` blamed their capacity.

**Cause.** Any backfill's rate counted as the broker's capacity for 10 minutes (`broker/load_meter.go`). Only a copy could correct it, and it prevented all copies. [LIM8-3](bug-LIM8-3-delayed-broker-copies-slowly.md) made such rates very low.

**Fix.** The estimate ends when a further broker is marked down, so a repair is limited only by its own measurements. It also ends after a second with twice its throughput, as when the rest of a copy arrives after a delay (`TestBackfillMeasuresTheCapacityForLiveReplication`).

**Failed attempt.** A memory of 20 s, which grew with each backfill that confirmed the limit. Each confirmation is a step that stays. With links of 165 kB/s and a zone down for 150 s, 5 of 8 simulated runs then paused for over 9 s while it was down, against 2 of 8 both before and with the chosen fix.

**Cost.** A repair on full links takes its first step whatever an earlier backfill found. A copy that is slow for its whole duration still stops its broker's part of that repair for up to 10 minutes.
