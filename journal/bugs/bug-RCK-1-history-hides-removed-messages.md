# RCK-1: a history's window covered messages that a rule or a purge had removed

- **State:** fixed
- **Test:** `TestHistoryWindowFollowsEveryRemovedMessage` in `internal/broker/topic`

Found by three independent model testers, also as API-13 and UNL-23. `window_start` followed only the rules in force. After a rule was unset or extended, or after a purge, a
history lacked acknowledged messages without any sign.

The window now starts after the last message that any matching purge or rule may have removed, in the replica or in an archive. The shard keeps those for the notices of resumes
anyway. The time is exact to 1% of the cluster's window, and errs toward later.
