# UPG-3: a group that had missed nothing got an `expired` gap

- **State:** fixed
- **Test:** `TestExpiredRedeliveryIsAGapOnlyForItsGroup` in `internal/broker/topic`
- **Symptom:** A group of d4d5e483 had no member from over a window before `finalize` until after a `shutdown`. It then got an `expired` notice for 35 to 47 of 64 shards, although none of its messages had expired.

The [check of the upgrade](../upgrade-check.md) found it in three of four such groups. Reading the cause showed a second trigger, without an upgrade: another group's redelivered dead letter expires while the group is absent.

**Cause.** d4d5e483 kept the end of a group's forgotten redeliveries in its lease. Version 6 had one offset per shard for all groups, and the upgrade set it to the end of all forgotten topics. The leases still answered until a restart, which does not inherit their offsets.

**Fix.** A shard keeps that end for each of the 32 groups with the latest ones, and one end for all others. The upgrade adds only the groups whose lease's cursor precedes its end. So a needless notice now takes redeliveries to over 32 groups on one shard during the group's absence. The [manual](../../docs/group-operations.md#gaps-behind-the-window) lists that among the cases in which a notice only means that messages may have been missed, and the test asserts the limit at 32 and 33 groups.

**Rejected by argument:** a second pin for each group, which would double their cost on every shard for an operator's rare command.
