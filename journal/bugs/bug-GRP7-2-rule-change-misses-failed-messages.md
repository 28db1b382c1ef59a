# GRP7-2: a changed retention rule made failed messages expire, or become dead letters early

- **State:** fixed
- **Test:** `TestChangedRetentionRuleAppliesToFailedMessages` in `internal/gateway/group`

An independent model tester set a rule of 20 s while 20 messages waited 60 s for a retry, and none became a dead letter. After the removal of a rule, 20 became dead letters with nine minutes left.

**Cause.** The fix of UNL-41 computed the age for giving up at each failure, and stored it.

**Fix.** That age follows from the current rules, and a change restarts the timers. A delayed strand has only its topic's key, so it assumes the shortest rule until it has read the message; see [retries](../retries.md).

**Cost.** One more reread for a message whose delay outlasts the shortest rule of the group's filter, and one after each handover or change of the rules.
