# LIM-3b: new messages expire while a reader waits for the saved ones

- **State:** open
- **Test:** `TestReaderThatWaitsForTheLoadGetsTheNewMessages` in `internal/testing/sim`
- **Known issue:** If the brokers need longer to read their files than a topic's retention, a reader that waits for saved messages misses the first ones that were published after the start, and gets an `expired` gap.

What remains of [LIM-3](bug-LIM-3-messages-expire-while-they-load.md). A reader gets its messages in order, so the new ones wait behind the load, and age as usual meanwhile.

Two fixes were considered, and neither was built.

- Keeping the new messages until the load ends would multiply the memory of a busy topic with a short rule: by 36 for a rule of 5 s and a load of 3 minutes. Its publishers would be refused instead.
- Reading the shards with waiting readers first needs an index of the files, which mix all shards. It would not help a reader of a wide filter.

**Left to try,** for rules, which are the likely case. A rule could pause until one retention after the archives' start, and the leader could end that pause with `ExpireOverdueCommand` when memory is short.
The window would still bound the memory. A load that outlasts the window itself would remain, and so would a full broker's case, since no reader's wait may refuse all publishers.
