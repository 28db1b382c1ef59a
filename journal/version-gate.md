# The version gate

## The problem

Messages, retained messages, MQTT sessions and checkpoints exist only in memory, so a rolling upgrade is their only migration. The
step from peer protocol 1 to 2 needed a restart of the whole cluster and lost all four. Several fixes now change the state machine,
and the release at bc64e2f fails silently beside a newer node:

- It applies an unknown command as invalid, while a new replica executes it.
- A changed constant in apply makes the replicas diverge with no new entry at all.
- Its catalog decodes with gob, which drops unknown fields, so a voter can hold another state under the same version.

## The design

| Step | Mechanism |
|---|---|
| A new build speaks both versions | The handshake's ranges choose one per session. Apply, snapshots and catalog entries stay the previous release's. |
| `hivelane upgrade finalize` | The catalog's leader asks every broker for its version and for those of its linked gateways, then commits `FinalizedVersion`. |
| Each node learns of it | From the catalog, its data directory, or a `TypeFinalized` frame. It closes older sessions and refuses new ones. |
| Each shard switches | A leader that knows of it appends `CommandUpgrade` before any other command. |

`TypeFinalized` travels in order with the other frames of a session. So the receiver of any frame knows at least what its sender
knew, and a command that a gateway proposes after it has learned of the finalization follows the switch in the log. No tier needs
to know the version of a shard.

## Options that were rejected

These were rejected by argument; none was built.

| Option | Why not |
|---|---|
| Switch when the table says so, without a log entry | Replicas get the table at different log indexes, and diverge. |
| Create the replicas of a new generation as switched | Two founders can create theirs from tables on either side of the finalization. One entry per generation costs nothing and needs no second mechanism. |
| Spread the finalization through the catalog only | A gateway gets no tables, and could learn of it before a leader does. Its new command would be applied as invalid. |
| Infer it from the handshake's minimum version | The next release will have the minimum 3, and would finalize a cluster that it is started in by mistake. |
| Take the versions from the leader's sessions | The leader is often the old build during an upgrade, and a gateway can serve clients without a catalog session. |
| Accept a down broker whose last process was new | It may be down because it is being rolled back. |
| Finalize automatically after the last restart | It would end the chance of a rollback before the operator has seen the new build under load. |

## What can still go wrong, and what happens

- A node can be rolled back between the check and the commit. A broker that registers changes the directory's version, which makes the
  leader check again. Any other such node is refused by its peers.
- The saved summary of the catalog is not rewritten at the finalization, so `recover --catalog` can rebuild a state without it. Brokers
  keep it in `identity.json` and report it, and the controller commits it again.
- A shard that is re-created before the finalization behaves as in bc64e2f: it inherits nothing.

## Checks

| Check | Covers |
|---|---|
| `TestShardEqualsThePreviousReleaseUntilItIsUpgraded` | Digests of the results and snapshots of 60,000 random steps and of a shard filled to its limits, computed at bc64e2f. |
| `TestRollingUpgradeFromThePreviousReleaseLosesNothing` | Real processes of both builds under checked load, with kills, rollbacks, refused and accepted finalizations, and bc64e2f's `pub` and `sub`. |
| `TestSeeds` | Every third seed finalizes at a random time during its faults. All its nodes are the new build. |

Single runs on a shared 32-core machine:

| Run | Result |
|---|---|
| 5 brokers, 3 gateways, 1,024 shards and credentials from bc64e2f, loaded by bc64e2f's `verify` at 5,000 messages/s; 10 graceful restarts (one a rollback), 3 kills and the finalization | 399,108 acknowledged, 5 unknown, no violation and no gap; longest pause 59 ms. `finalize` took 0.72 s. |
| A cluster that stays mixed (2 of 5 brokers and 1 of 3 gateways old), 61 kills, pauses and partitions | 267,748 acknowledged, no violation and no gap; longest pause 1.39 s. |
| 2,000 simulator seeds that finalize during their faults | No failure. |

The tests were also run against six deliberately broken builds. That found one wrong guess: `status` took the higher of the leader's version and the
answering node's own, which hid a catalog that had forgotten the finalization. It now reports the leader's.

## Version numbers

The advice at this place used to be "raise both constants". A build that followed it took "finalized at 3" for "finalized at 4",
rejected every broker and exited; as the catalog's leader it would have committed 4 and locked out all older nodes for good. The cause
was that the finalization travelled as a boolean, the very flaw for which the fourth option above was rejected.

| Carrier | Means version 3, and is still written | From version 4 |
|---|---|---|
| Link | `TypeFinalized` without a body | The version in the body |
| Catalog descriptions and reports | `is_finalized` | `finalized_version` |
| Shard log | `CommandUpgrade` | `CommandSetVersion` |
| Snapshot | Format 4 | Format = version + 1 |
| Data directory | Format 2 | Format = version − 1 |

| Option | Why not |
|---|---|
| Start a new generation at version 3, and delete `CommandUpgrade` | A follower of 4feb343 starts it at 2 and would never switch, so the replicas would diverge. Version 2 remains as the empty state before that command, and its snapshot is refused if it holds anything. |
| Give a new data directory format 2 at once | If its node is refused by a cluster that is not finalized and then started with 4feb343, it would finalize that cluster. The format is raised together with the cluster's ID. |
| Exit whenever a seed says "not finalized" | A founder of 4feb343 says so for a moment after it has created a cluster. Only an answer that also has a directory is final. |
| Forward `finalize` to the catalog's leader, as before | A leader of 4feb343 answers with success, since it is finalized at its own version. The receiving node checks the versions first. |

`TestShardEqualsThePreviousReleaseUntilItIsUpgraded` now has the digests of 4feb343, with purges, retention rules and the erased bytes that a
backfill copies. The rolling upgrade runs on plain nodes and on hosts with trunks, with either release as the catalog's leader.

## Deleting a version

Peer protocol 6 links with 5, so all 44 feature constants of the versions 3 to 5 became unconditional. A script folded their comparisons, and
what was then unreachable was deleted by hand. Version 6 has one constant, `wire.Version6`: a constant per feature had never had two values
within one release, and each needed its own comment. `Apply` rejects every new command kind and record operation below that version in one place.

| What stays | Why |
|---|---|
| `InitialShardVersion`, its empty snapshot and the start of the digest | d4d5e483 starts each generation there. |
| The readers of the session formats 3 and 4, and of earlier leases | A record lasts until it expires, whatever the cluster's version. |
| The frames of earlier SDKs | They are no peers, so no finalization removes them. |
| `Report.ListsArchives` and `streamCharge.erasedBytes` | A catalog leader of d4d5e483 reads the first, and its snapshots contain the second. |

The data directory's format rises from 4 to 5 at `finalize` and not before, so a rollback can open it. `--check-config` now reads that
format: before, an unfinalized cluster was refused only after its old process had stopped, which cost one of the f tolerated failures.

**Rejected by argument:** refusing to join while a replica still has version 4. The count of pending replicas includes each new generation
for a moment, so healthy clusters would be refused at times. Any leader raises its shard's version before its next entry, and a snapshot of
version 3 or 4 is rejected, so such a replica can delay an upgraded one but cannot make it diverge.

## Deleting version 5

Peer protocol 7 links with 6, so the 63 comparisons with `Version6` were folded, and the code for a mixed cluster with d4d5e483 was deleted.
The advice at this place used to be "delete the files whose names end in `v5`". That was wrong: a design review found that about 1,200 of
their 3,761 lines read stored data or are part of `Apply`. Deleting them would have restarted idle groups silently, and made every saved file
unreadable.

| Deleted | Stays | Why it stays |
|---|---|---|
| Members with leases, their heartbeats, offers and announcements | The conversion of a lease group, and the operations on one | A group is converted at its first join, not at `finalize`. |
| The leader's eviction of leases and its limits on them | `RecordEvictLease` and the evicted cursors | A leader of 9bf675b9 can still propose it. No new lease arises, and the old ones expire in 7 days. |
| Pins with their text and offsets | Their empty snapshot section, the old pin command, the overflow pin | They are bytes of every snapshot, or change a result of `Apply`. |
| The writer of a checkpoint's records on each shard | Their reader, conversion and deletion | They apply to each shard that no home has yet. |
| The renewal of wills, and the writer of session format 5 | The readers of the formats 3 to 5 | A session can last ten years. |
| The exchange of purges between replicas | | The catalog records every purge. |

Saved files had the peer protocol's minimum, so the next raise would have rejected every backup. `wire.MinSavedVersion` now applies to them
and to `CommandSetVersion`, which loading a file applies. Two sets of data directories in `internal/catalog/processtest/testdata` were written
by the released binaries before the deletion, and `TestDataDirectoriesOfEarlierReleasesResumeEachConsumer` resumes each of their consumers.

A wrong guess in that test: it first copied the directories and ran `recover --catalog`, as for a backup. That path marks the state as possibly
stale by design, so it could not show that nothing is lost. The test now removes the two fingerprints by which a broker recognizes a copy.

## For the next release

Raise both protocol constants in `internal/wire/version.go`, but never `MinSavedVersion`. Fold the comparisons with `Version7`, except those in
`Apply` and in the snapshot's reader, which must still load a file of version 6. Point the tests above at the new previous release, and add
a set of data directories that it has written. `dataDirectory.checkFormat` refuses a directory that is not finalized at the minimum, so a
restore with `--restored` then needs an exemption from it.
