# CORE-4: a purge skipped the messages that survived a re-creation

- **State:** fixed
- **Test:** `TestPurgeAndUsageCoverArchives` and `TestRetentionRuleCoversArchives` in `internal/broker`; `TestPurgeRemovesTheMessagesThatSurvivedARecreation` in `internal/node`
- **Change:** `purge`, retention rules and `usage` cover the messages that survived a re-creation, on every broker. Within a window after a re-creation, `purge` fails and names a survivor that does not answer or is not upgraded; it needs no `finalize`.

Found by an independent model tester.

`purge` exited with 0, and a resume still received all 400 messages. Purges, rules and `usage` reached only current replicas, while reads also serve archives.

An archive is in no log, and a survivor need not be a member of the new generation. So each leader names the re-created shards that it has purged, with their survivors, and the command ends with a call to every broker.
That order matters: a purge during an inheritance would shift the entries that are being copied. Rules come from the catalog's table, and advance as in [CORE-3](bug-CORE-3-archive-fills-survivor.md).
For `usage`, the first reachable survivor of each generation counts its archive.

`purge_skips_earlier_generation.sh` and its control exit with 0, with 0 MiB left on the survivor. The reader's notice has the reason `lost`, which the re-creation gives it anyway.
