# UNL-10: a hot topic expired during a group's catch-up

- **State:** fixed
- **Test:** `TestCatchUpServesTheOldestMessagesFirst` in `internal/gateway/group`

An independent model reviewer let a member that was 1.5 times as fast as the publishers return at 80% of the window. About 600 of 18,000 messages expired, all of the topic with half of the traffic.

**Cause.** Topics had equal turns, whatever the age of their messages.

**Fix.** A message in the second half of its retention counts as if it had waited for its turn since then (`turnQueue`). None of the 18,000 expired.

**Cost.** While a member is that far behind, new messages of other topics wait for the old ones.
