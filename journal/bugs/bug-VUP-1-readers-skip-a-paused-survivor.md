# VUP-1: readers skipped the messages of a survivor that paused for 7 s

- **State:** fixed
- **Test:** `TestEarliestReaderWaitsOnlyForAPausedSurvivor` in `internal/testing/sim`
- **Change:** Within a window after a loss beyond f, a reader of older messages waits up to a minute for an unreachable survivor instead of 5 s, and then gets a notice. It needs no `finalize`.

Found by an independent model tester, against the fix of [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md).

A resume and a new group got `lost` in place of 10 stored messages. `--earliest` and `--latest` got neither those nor a notice. A read of an earlier generation took any broker for dead after 5 s.

A route now names the survivors. A reader waits for them as long as for any replica, and for no other broker. If it gives one up, a start at the earliest or the latest message has a notice too.

The cost: if a survivor's machine dies, such readers wait for that minute, unless the broker is restarted or removed.

`paused_survivor.py` and its control exit with 0.
