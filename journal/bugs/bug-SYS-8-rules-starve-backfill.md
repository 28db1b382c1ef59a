# SYS-8: retention rules starved the backfill on a link with delay

- **State:** fixed
- **Test:** `TestBackfillHoldsAReplyUntilItHasAppliedTheSourcesPurge` in `internal/broker`
- **Change:** A repair proceeds however often retention rules advance. It needs both brokers upgraded and no `finalize`.

Found by an independent model tester.

With 32 rules and a one-way delay of 100 ms, all 4 shards were under-replicated after 60 s. A source refused a requester that had applied fewer rule advances, since that one would serve the erased bytes.
The rules advanced more often than once per round trip.

The source now answers with its count, and the requester holds the reply, for up to 2 s, until it has applied as many. `rules_starve_backfill.py` with `DELAY_MS=100` exits with 0 after a repair of 8 s, and its control after 13 s, on a busy machine.
