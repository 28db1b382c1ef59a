# LAS9-1: `remove` of a dead last survivor erased the shards that waited for it

- **State:** fixed
- **Test:** `TestRemoveRefusesTheDeadLastSurvivorOfAWaitingShard`, `TestRemoveRefusesTheDeadLastHolderOfArchivedMessages` and `TestEmptyDirectoryDoesNotReplaceAnAwaitedSurvivor` in `internal/catalog/control`

An independent model tester found it in 3 of 3 runs, and in 0 of 3 without `remove`. Six hosts shut down, and two stay away and are named in `recover`. A third has the last files of 6 or 7 of 128 shards, whose new leaders cannot reach it, so they wait ([STA9-1](bug-STA9-1-unreachable-holder-is-given-up.md)). It then dies, and `remove` exits with 0. Of 400 retained messages, 20 to 21 are lost, although the host returns with its directory 3 s later. `status` is healthy, without `messages_lost`. Readers do get `lost` and `Hivelane-Possibly-Stale`.

**Cause.** `Controller.RemoveBrokers` checked only members and predecessors, not `listNeededSurvivors`, and the broker's members of the new generation have been rebuilt elsewhere, empty. `inheritance.canReturn` ends the wait once the broker leaves the directory.

**Fix.** `remove` refuses a broker for which a shard waits, or which has the last copy of archived messages, and advises `recover`.

**The same mistake elsewhere.** The model that fixed it went through every step that can end such a wait.

| Step | Result |
|---|---|
| A start with an empty directory | The new process took over as the survivor, and answered that it had nothing. On real processes, a retained message was lost, and `status` was healthy. Its registration now waits until `recover` names the broker, or no shard needs it ([STA10-3](bug-STA10-3-refusal-of-an-empty-directory.md) has the exceptions) |
| A start with a copy of the directory | It takes over with its files, as before. A refusal would force a `recover`, which gives those files up |
| A restart whose files are damaged or missing | No wait can bring the state back. `status` now lists the loss ([STA9-1b](bug-STA9-1b-wrong-reports-of-an-unreachable-survivor.md)) |
| A drain, a stop or the repair of a dead broker | They move or delete members, and keep the survivors. The catalog removes no broker by itself |
| Another re-creation during the wait | It keeps the survivors |

The simulator's operator declared only brokers lost that had no running process. It now also follows the advice of a refused registration.

**Cost.** After a loss beyond f, a survivor whose disk is gone needs `recover` before it joins again, as a member does.
