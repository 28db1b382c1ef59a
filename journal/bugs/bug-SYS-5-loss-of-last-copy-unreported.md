# SYS-5: the loss of the last complete copy was neither predicted nor reported

- **State:** fixed
- **Test:** `TestLossOfTheLastCompleteCopyIsPredictedAndReported` in `internal/catalog/control`; `TestReplicaReportsMessagesThatNoMemberHas` in `internal/broker`
- **Change:** `recover` counts the shards that keep their majority but lose their last complete copy, and `status` lists such a loss as `messages_lost` until those messages would have expired. It needs no `finalize`.

Found by an independent model tester.

Two hosts restarted in turn and were still copying when the third died. `recover` said that all shards "lose nothing", and afterwards `status` listed no problem, although 100 of 100 messages were gone.
The estimate tested only the quorum, and a range that a backfill gave up was only logged, once per request.

The estimate now has `incomplete_shard_count`. A replica reports a range that it has given up, and logs only the first. The loss itself is beyond f.

`last_copy_lost.py` exits with 0 in both variants, as do their controls. The tests fail without the estimate, without the problem in `status`, and without the field of the report.
