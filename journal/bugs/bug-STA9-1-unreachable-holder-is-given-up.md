# STA9-1: a shard started empty although its last holder was only partitioned or paused

- **State:** fixed
- **Test:** `TestShardWaitsForAPartitionedSurvivorThatMayHaveTheLatestState` and `TestOnlyTheFinalStateOfAShutdownEndsTheWaitForASurvivor` in `internal/broker`, and `TestUnreachableSurvivorBlocksItsShardsUntilItIsDeclaredLost` in `internal/catalog/control`

An independent model tester found it. After a shutdown or a power cut, two of six hosts stayed away and were named in `recover`. A third had the last files of some shards, and was paused or partitioned for 40 s.
Those shards started empty after 30 s, and 9 to 41 of 400 retained messages were lost. A partition during a start did the same without `recover`, in 3 of 14 runs.

**Cause.** The catalog waits only for a holder that is not live. The leader of the new generation gave up every survivor that it could not reach within `survivorTimeout`.

**Fix.** The leader [waits for such a survivor](../pending-files.md#the-leaders-timeout) until it answers, is removed or is declared lost, which the table now tells it.
The timeout still applies if another survivor has the final state of a shutdown. `InheritanceReply.IsStopped` says so, from peer protocol 7.
The other survivors keep their archives during that wait, which could otherwise outlast them. `status` names a survivor that the catalog cannot reach, and `recover` counts a shard as erased if it names the last one.

**Cost.** A survivor that dies during a re-creation blocks its shards until it returns or is named in `recover`. Before, they went on after 30 s, with an older state or none.

[STA9-1b](bug-STA9-1b-wrong-reports-of-an-unreachable-survivor.md), [STA9-1c](bug-STA9-1c-previous-release-drops-its-archive.md) and [LAS9-1](bug-LAS9-1-remove-of-the-last-survivor.md) followed from this wait. [STA9-5](bug-STA9-5-broken-link-at-a-start.md) has removed the remaining timeout.
