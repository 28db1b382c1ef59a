# WGR-1: while a re-creation's survivor is silent, `groups` lists too few pending messages and exits with 0

- **State:** fixed
- **Test:** `TestSurvivingMessagesReachNewReadersAndKeepTheirBrokerRunning` in `internal/node`
- **Change:** `hivelane groups` reports an incomplete list while a survivor of a re-created shard is unreachable.

The rest of [APP-6](bug-APP-6-backlog-omits-survivors.md), found by an independent model tester: 0 instead of 200 pending messages. The leader counted the shard as answered, although only the survivor measures its archive. It now needs a link to every survivor for that.

`groups_omits_silent_survivor.py` and its control exit with 0.
