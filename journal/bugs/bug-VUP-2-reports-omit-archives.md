# VUP-2: `topic` and `groups` omitted the messages that survived a re-creation

- **State:** fixed
- **Test:** `TestReportsDoNotHideTheMessagesOfADrainingSurvivor` in `internal/node`
- **Change:** After a loss beyond f, `hivelane topic` includes the surviving messages. `groups` exits with 1 while some are on a broker that has no replica of their shard. It needs no `finalize`.

Found by an independent model tester, against the fix of [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md).

Both commands asked only the shards' leaders. APP-6 has the fix of `groups`, with which `backlog_after_recreation.py` and its control exit with 0.

A survivor without a replica, as after a drain, lacks the cursors for that count. It now makes the list incomplete. `topic` asks the survivors that the leader names, and says if one is silent.
