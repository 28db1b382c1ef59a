# OPS-10: a machine's second `hivelane node` broker never stops

- **State:** fixed
- **Test:** `TestRestartDoesNotWaitForReplicasOnItsOwnMachine` in `internal/catalog/control`
- **Change:** After SIGTERM, a broker does not wait for the replicas of a stopped broker on its own machine. This needs no `finalize`.

Found by an independent model tester. Two brokers of one machine, at about half of their limits, got SIGTERM. One exited, and the other still waited after 40 s.

`CheckRestart` waited until all other brokers' replicas were complete. Only the waiting broker could take its sibling's, and it had no room.
The check now leaves out the replicas on the requester's machine, which is one failure domain. `CheckStop` still requires a majority and a complete copy of each of its shards.
The watchdog's kill uses the same check. `node_migration_stop_hangs.py` and its control exit with 0.
