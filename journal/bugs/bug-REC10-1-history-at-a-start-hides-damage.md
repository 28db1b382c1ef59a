# REC10-1: A history that began at a start omitted the messages of damaged files, with no gap and a full window

- **State:** fixed
- **Test:** `TestHistoryAtAStartClaimsNoMessageOfDamagedFiles` and `TestHistoryAtAStartClaimsTheMessagesOfIntactFiles` in `internal/testing/sim`

An independent model tester found it in 6 of 6 runs, and in neither control. After a shutdown, the message files of every running holder were damaged or deleted. For 0.1 to 0.4 s after the shards had resumed, a history then had 0 or 94 of 200 messages, no gap, and a `window_start` 590 s before the first of them.

**Cause.** The leader moved the window only once it knew of a loss. It answered while it still read its files or asked the other holders, and the read then skipped what turned out to be lost.

**Fix.** The window includes a stopped generation only if the leader has that generation whole, or has the topic's oldest message in it. While its files may still bring that message, it answers "busy", which the SDK and HTTP repeat.

| Option | Result |
|---|---|
| Always answer with the shorter window | After an intact shutdown, the first histories claimed none of the saved messages. The second test fails with it |
| Answer "busy" until every source has answered | Not built: a leader's copy of an archive uses only spare capacity, so histories could wait for minutes while another replica has their messages |

The tester's script and its two variants then had no wrong answer in 5,569 histories, and its control reported no loss in 2,037.

**Cost.** While a leader copies an archive from another holder, `window_start` is the time of the stop, although the history is complete. While it reads a topic's saved messages from its disk, a history with `after` waits too, and an HTTP request gets 503 after its usual timeout.
