# MOB-3: A break during the final deliveries discards the backlog

- **State:** fixed
- **Test:** `TestEndingSessionContinuesItsBacklogAfterABreak` in `internal/gateway/mqtt`

An independent model tester found it. A phone whose connection broke after 10 of 200 messages got Session Present = 0.

The session was saved without its subscriptions before the first delivery. It now stays resumable with the mark of an
incomplete session, which 9bf675b9 reads too, and ends only at the close that follows the backlog.

The mark alone would never tell a client whose connections all last less than 2 s. So the record's expiry holds the rest
of the minute (`TestShortConnectionsDoNotProlongAnEndingSession`). That needs no new format, but the time offline counts:
a client that returns after the minute gets Session Present = 0 at once. A session whose record does not fit its shard
still ends at once, since only that frees the space.
