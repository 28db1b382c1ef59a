# SYS-6: a change of the catalog's leader erases the warning of a re-creation

- **State:** fixed
- **Test:** `TestLeaderWithoutAHistoryReportsRecreatedShards` in `internal/catalog/control`
- **Change:** The warning `messages_lost` lasts its hour under any catalog leader. This needs no `finalize`.

Found by an independent model tester. The catalog's leader paused 1 s after it had re-created the shards, and neither `status`, the metric nor `events` showed the loss afterwards.

Only the leader's history recorded it, and a new leader shares that after 2.5 s at the earliest. The warning now also follows from the replicated state, in which a re-created shard's generation is its time.
The next leader then records the event too. Other events of a leader's last seconds can still end with it; its log has them.

`loss_warning_forgotten.py` and its control exit with 0.
