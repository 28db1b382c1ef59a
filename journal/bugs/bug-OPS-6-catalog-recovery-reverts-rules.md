# OPS-6: `recover --catalog` restores outdated retention rules, and counts no re-created shard

- **State:** fixed
- **Test:** `TestRebuildFromASummaryKeepsConfirmedChangesAndCountsItsShards` and `TestConfirmationWaitsForTheBrokersSummaries` in `internal/catalog`
- **Change:** Every running broker saves a rule, ban, drain, removal or finalization before it is confirmed, so `recover --catalog` keeps it, and that command's counts of shards are true. This needs no `finalize`. Such a change waits for one write on each broker, for at most 2 s.

Found by an independent model tester.

## How it showed

A rule of 5 s was unset. After a power failure that destroyed two of three disks, `recover --catalog` brought it back, and 100 new messages expired. The command reported
0 re-created shards, and all 16 were.

## Cause

A broker saved `cluster.json` for a new directory, a ban or its own drain, but not for a rule. The summary's shards have no members, and `EstimateLossImpact` skipped shards without a gone member.

## Fix

- `hasSummaryChanged` covers everything that a rebuild takes from the summary: also other brokers' drains, the finalization and the highest generation.
- Such a change is saved at once, not up to 1 s later. Each broker reports the version that it has saved, and the leader answers the operator when all connected brokers with a working disk have.
- A shard without members counts as re-created and erased.

[RST-3](bug-RST-3-catalog-recovery-reverts-bans.md) covers a survivor that was not running at the change.

`catalog_recovery_reverts_retention_rules.py` and its control exit with 0.
