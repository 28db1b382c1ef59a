# GRP-L2: a group that has lost all its records delivers new messages before its gap notice

- **State:** fixed
- **Test:** `TestNewGroupGetsOneNoticeForAllRemovedMessages` in `internal/gateway/group`
- **Change:** The `no_checkpoint` notice of a new or lost group names every affected shard and precedes its messages. Each of the first members gets one, instead of one member only. It needs no `finalize`.

A lead of an independent model tester, reproduced on real processes. After all hosts had been killed and restarted, a running `sub --group` got 15 new messages of 10 shards before a notice that named only shard 0.

**Cause.** The creation stored the notice in the first affected lease alone, although a member merges the notices of its shards.

**Fix.** Every affected lease has it. A client of the raw protocol without `accepts_shard_lists` therefore gets one per shard, as for any other reason.

**Changed test.** It expected the wrong order, `c#1 no_checkpoint[2]`, and now expects `no_checkpoint[2 5]` first.

**Scripts.** `group_notice_order.py` exits with 0.
