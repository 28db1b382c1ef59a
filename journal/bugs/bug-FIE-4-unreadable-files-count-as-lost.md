# FIE-4: unreadable saved files counted as lost, and were then deleted

- **State:** fixed
- **Test:** `TestShardsWaitForUnreadableFiles` in `internal/catalog/processtest`

Found by an independent model tester. The files had the wrong owner on all hosts at one start. The brokers reported that as damage, so every shard was re-created empty, and
the next start deleted the intact files as those of a past generation.

A broker now starts its engine only once it can read its states and open its messages, or once every shard is available without it. `status` names the file meanwhile, and
`--check-config` fails. An exit would have been simpler, but one bad sector would then keep a broker down although the others have everything.

The cost is a second read of the states at each start, from the page cache.
