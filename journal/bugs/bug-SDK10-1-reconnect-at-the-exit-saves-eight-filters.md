# SDK10-1: after a reconnect beside an unavailable shard, the exit of `sub --checkpoint` saves only eight filters

- **State:** fixed
- **Test:** `TestSubSavesEveryFilterAtItsExitAcrossAReconnect` in `cmd/hivelane`
- **Change:** The exit of `sub --checkpoint` repeats the saves of all filters in rounds. While a shard is unavailable, it ends with 1 after 5 to 9 s.

`TestSubSavesEveryFilterAtItsExitBesideAnUnavailableShard` failed once on an overloaded machine: 16 of 24 cursors were
not saved, so their messages came again. Its gateway had called itself isolated for 100 ms. 9bf675b9 has the same code.

**Cause.** The fix of [VGR-2](bug-VGR-2-exit-saves-eight-filters.md) gave each filter one attempt, before final saves
that ran eight at a time until the first timeout. The isolated gateway made the client reconnect, and without a
connection all those attempts failed at once. The first eight final saves then repeated themselves for 5 s, and their
timeout cancelled the other 16. A connection that is closed before the exit shows exactly that every time.

**Wrong guess.** That the first eight attempts had waited for the unavailable shard until their shared timeout. The
exit would then have taken 10 s, and the test's duration left room for only 5.

**Fix.** One mechanism replaces both passes. Each round gives every unsaved filter one attempt, and no filter's failure
cancels another's. The 5 s start after the first round, and a round always completes while the gateway answers.

**What remains.** A gateway holds a save for up to 3 s after its shard has lost its leader, as it holds a publish, and
the SDK sends eight saves at a time. Others can wait for those 3 s once in an outage, which uses none of their time.

**Cost.** With an unavailable shard, an exit with up to eight filters takes up to 3 s longer.
