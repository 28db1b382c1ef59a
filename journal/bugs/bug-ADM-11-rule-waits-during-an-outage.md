# ADM-11: messages outlived a retention rule while their shard had no leader

- **State:** fixed
- **Test:** `TestRetentionRuleExpiresMessagesDuringAnOutage`, `TestRetentionRuleCountsAnOutageThatHasEnded` and `TestUnsetRulesMakeRoomAfterAnOutage` in `internal/broker`
- **Change:** A retention rule counts the time for which a shard had no leader; that needs `finalize`. During the outage, a read waits at a message that is older than its rule.

A lead of an independent model tester. Another one found that after 256 unset rules, a new one applied late (QFX-3).

**Cause.** Rules and the window advance with log time, which stands still without a leader. The catalog frees an unset rule by wall time.

**Fix.** Each replica already records where its stream ended at each local time. `broker/overdue_expiry.go` compares that with the rules.

| Case | Action |
|---|---|
| The replica is not live | It refuses a read at an overdue message. A gap could be false, since the rule may have been unset meanwhile. |
| The leader finds a message older than 110% of its rule | It appends `CommandExpireOverdue`. That never happens while log time keeps up. It first waits 5 s after its election or pause, for a rule that was unset meanwhile. |
| A new rule finds no room | The same command expires the messages that are older than the window, which frees the unset rules. |

**Cost.** During an outage, a filter's later messages of that shard wait behind an overdue one.

On real processes, two of three hosts were paused for 18 s under a rule of 30 s. At 27 s all 24 messages were readable in every run. At 35 s all were before the fix; afterwards none were in two runs, and three in one run.
[ADM-11b](bug-ADM-11b-leader-without-the-age-of-a-message.md) remains.
