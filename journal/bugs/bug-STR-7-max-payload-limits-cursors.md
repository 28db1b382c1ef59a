# STR-7: `--max-payload` also limits a filter's cursors

- **State:** fixed
- **Test:** `TestPayloadLimitEndsNoConnection` in `internal/gateway`
- **Change:** A filter resumes, and a checkpoint is saved, with any `--max-payload` and number of shards.

It was found by an independent model tester: with 4,096 shards and `--max-payload 16KiB`, a filter never recovered from a reconnect. The cause and the fix are those of [SDK-4](bug-SDK-4-oversized-publish.md).

**Elsewhere.** A resume of `WithRetained` cuts its names to what the cursors leave of the limit (`TestProgressIsCutOnlyToFitAFrame`).

**Scripts.** `small_max_payload_blocks_filter_resume.py` and its control exit with 0.
