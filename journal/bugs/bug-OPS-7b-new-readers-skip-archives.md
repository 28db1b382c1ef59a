# OPS-7b: new readers skipped the messages that survived a re-creation, and their last broker could stop

- **State:** fixed
- **Test:** `TestSurvivingMessagesReachNewReadersAndKeepTheirBrokerRunning` in `internal/node`; `TestLastCopyOfAnArchiveBlocksAStopAndADrain` in `internal/catalog/control`
- **Change:** After a loss beyond f, `--earliest`, `--latest`, a new checkpoint or group, `seek` and `redeliver` include the surviving messages. The last broker that has them is not safe to stop or drained for up to a window, unless they are purged. It needs no `finalize`.

Found by an independent model tester, beside [OPS-7](bug-OPS-7-purge-misses-earlier-generation.md). Two others found it again, as UPG-2, UPG-3 and LOG-5.

Each start at the oldest stored message asked the current generation for its start. Only a resume from an older position read the survivors' archives. `safe-to-stop` counted only the replicas of the current generation.

A route now says whether a running survivor may have unexpired messages. Such a reader then starts at generation 1, from which brokers continue in their oldest archive, as after any loss.
It gets the surviving messages, a `lost` notice, and the new ones. Brokers report their archives, and the catalog keeps the last complete copy of each.

`survivor_safe_stop.py`, `earliest_after_recreation.py` and `log5_new_consumer_skips_survivors.py` exit with 0, as do their controls. 58 rounds of random faults beyond f, with three and five replicas, had no violation.

Costs, all within one window after a re-creation:

- A filter from the earliest message also gets a `lost` notice before each such shard's oldest message, since an SDK accepts no other jump of its cursor.
- A start at the earliest message [waits](bug-VUP-1-readers-skip-a-paused-survivor.md) for a survivor that is unreachable.
- The survivor's SIGTERM waits, and the watchdog does not kill it.
