# GRP9-1: a re-created group received the redeliveries of the deleted one

- **State:** fixed
- **Test:** `TestGroupGetsNoRedeliveryOfADeletedOneWithItsName` in `internal/gateway/group`
- **Change:** From peer protocol 7 on, a group that follows a deletion stores the time of its creation, in 8 more bytes of its command, entry and updates.

An independent model tester counted 95 such copies. The new group handled a dead letter that `delete` had removed, out of order and perhaps days after its publish.

**Cause.** A copy names its group by the ID, which is a hash of the name and the filter. A new group starts at the oldest stored messages.

**Fix.** It skips the copies whose timestamp precedes its creation, in its shards' streams and in the rereads of a topic. `redeliver` stamps no copy earlier than that, so a slow clock hides none (`TestGroupGetsItsOwnRedeliveryAfterADeletionFromAGatewayWithASlowClock`). A fast clock can still let an old copy pass.

Two options were rejected. A purge of the copies would give the new group a gap notice, and use up a shard's purges. A cursor per shard needs no clock, but enlarges every group's progress.

**Limit.** It applies to groups that are created after `finalize`, while the home remembers the deletion.

The same tester suspected that a vacancy check's placeholder could create a deleted group again. It cannot, since its rejected join ends it. `TestDeletionDuringAVacancyCheckIsFinal` now covers that race, and fails without that condition.
