# PAC9-1: a delayed history omits expired messages without a gap notice

- **State:** open
- **Test:** `TestHistoryReportsMessagesThatExpireBeforeItsConfirmation` in `internal/sdk/subscription`
- **Known issue:** If an outage delays a history's subscription after `ReadHistory` has returned, messages after `WindowStart` that expire meanwhile are omitted without a gap notice.

An independent model tester found it in 3 of 3 reads on 8b1cb392, in 3 of 3 with servers of 9bf675b9, and in 0 of 3
without the outage. With a retention rule of 5 s and the client's packets dropped for 3 s, 21 to 25 of 45 messages are
missing, and the read ends normally. HTTP and the CLI were not tried.

**Cause,** from reading. Without a cursor, `History.GetStart` subscribes with `StartEarliest`, and `History.Confirm`
accepts any start in the head's epoch. `wire.HistoryBounds` has no first stored sequence to compare it with. A fix that
adds one must also set it in the test's bounds.
