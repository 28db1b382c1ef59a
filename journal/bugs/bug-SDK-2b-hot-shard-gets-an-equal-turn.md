# SDK-2b: a group's busiest shard falls behind the window in a catch-up

- **State:** no bug
- **Test:** `TestGroupDeliversTheBacklogsOfMovedShardsInTurns` in `internal/testing/sim`
- **Change:** None.

A lead of an independent model tester. A member at 1.5 times the publish rate started at 80% of the window, and one topic had half of the traffic. It missed 2,219 of 76,000 messages, with gap notices.

That topic needs a third of the member while hundreds of other shards also have a backlog. Any turn beyond an equal one makes its backlog delay their topics, which W14 forbids.
G7 and W19 promise a notice for messages behind the window, and only a filter is promised the oldest messages first. `docs/groups.md` now states the consequence. No change of the order was tried.
