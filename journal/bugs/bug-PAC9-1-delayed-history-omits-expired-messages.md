# PAC9-1: a delayed history omits expired messages without a gap notice

- **State:** fixed
- **Test:** `TestHistoryReportsMessagesThatAreRemovedBeforeItsSubscription` in `client`
- **Change:** A history reports the messages that expire or are purged between its start and its subscription. The result of FindHistory has a further field, which older clients ignore.

An independent model tester found it in 3 of 3 reads on 8b1cb392, in 3 of 3 with servers of 9bf675b9, and in 0 of 3
without the outage. With a retention rule of 5 s and the client's packets dropped for 3 s, 21 to 25 of 45 messages were
missing, and the read ended normally.

**Cause.** Without a cursor, the history subscribed with `StartEarliest`, which has no gap by definition.

**Fix.** `wire.HistoryBounds.Start` is the position before the oldest stored message. The SDK, and so the CLI, and HTTP
subscribe after it, so the broker reports a removal like that of any resume, with its reason.

The answering replica cannot state it while it lacks messages or an archive may have older ones, and a broker of
9bf675b9 never does. The first confirmation then gives the position, and the window starts later by the time until it.
`ReadHistory` makes that subscription before it returns, and HTTP before its header.
`TestHistoryAccountsForMessagesThatExpireBeforeItsConfirmation` in `internal/sdk/subscription` has both cases.
In that case, a purge between the two requests of one call is still in neither the window nor a notice.

**Rejected.** A lower bound from an incomplete replica would give false notices during every repair. A larger
`SkippedSequence` would also fix programs with the old SDK, but would hide the gap after their `WithAfter`.

**Runs.** The tester's steps got a notice in 3 of 3 reads, also with servers of 9bf675b9, and none in the control. The
SDK of 9bf675b9 passes the control with new servers. HTTP shares the tested core, but was not run through an outage.

**Cost.** One lookup of a topic's first message for each history. Without `Start`, `ReadHistory` takes one more
subscription. The SDK of 9bf675b9 keeps the bug until its program is rebuilt.
