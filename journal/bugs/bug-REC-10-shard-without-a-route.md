# REC-10: a gateway that started in an outage gives a filter no cursor for some shards

- **State:** fixed
- **Test:** `TestFilterHasACursorForAShardWithoutARoute` in `internal/testing/sim`
- **Change:** A filter or wildcard that starts while its gateway has never heard from a shard gets no old messages, and is told of later misses.

It was found by an independent model tester: three brokers paused and a gateway restarted. Wildcard sessions on it later received old messages, or missed one without a notice.

**Cause.** The provisional cursor took its generation from the shard's route. Without a route that was 0, which stands for no cursor.

**Fix.** `estimateGeneration` takes the lowest generation of the other routes, since all shards are created with the same one. If only this shard had been re-created,
the subscription gets a `lost` notice. If only the others had, its cursor is beyond the head, and the subscription ends with an error.

**Scripts.** `wildcard_misses_without_notice.py`, `wildcard_replays_old_messages.py` and their controls exit with 0.
