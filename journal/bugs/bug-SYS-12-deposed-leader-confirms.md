# SYS-12: a deposed catalog leader confirms a command that has no effect

- **State:** fixed
- **Test:** `TestLeaderWithoutAMajorityConfirmsNothing` in `internal/catalog`
- **Change:** The catalog's leader commits an entry before it answers for bans, rules, drains, `finalize` or `recover`, so a deposed one confirms and lists nothing. This needs no `finalize`, and costs each such command one more write.

Found by an independent model tester. The leader's host paused for 3 s, and a rule was set under its successor. After the pause, the old leader answered `retention unset` with success, because its own state had no such rule. The rule stayed.

A query that changed nothing was answered from the leader's state without any contact with the voters. Each query that may read only the state now first commits a barrier, and is otherwise repeated at the new leader.
That includes both lists, a dry run of `recover`, and the replacement of a gateway's newer bans. Raft's `VerifyLeader` was rejected, because it also counts answers to heartbeats that were sent before the call.

`stale_catalog_leader_confirms.py` exits with 0.
