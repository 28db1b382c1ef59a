# SES-12: a wildcard got messages from before its SUBSCRIBE after a shard's replicas had restarted

- **State:** fixed
- **Test:** `TestNewReplicaFindsAnEndFromBeforeItsStart` in `internal/broker`
- **Change:** A subscription that began while a shard was silent finds its start there even after a rolling restart. It needs `finalize`, and adds up to 1 KiB to a snapshot.

Found by an independent model tester. A session with a provisional cursor got five older messages, or a false `expired` notice.

**Cause.** Each replica maps its own clock to the stream's end, and a new process knew nothing from before its start.

**Fix** (`end_history_transfer.go`). The leader sends that history with each snapshot, as ages.

**Scripts.** `provisional_start_replays.py` and its control hold, also with `EXPIRES=1`.
