# CON-6: `sub --count` with several filters omits cursors

- **State:** fixed
- **Test:** `TestSubPrintsTheCursorOfEveryFilterAtItsCount` in `cmd/hivelane`
- **Change:** `sub --json` prints the cursor of every filter at `--count`, and repeats those of `--after` for a filter that was never confirmed.

It was found by an independent model tester: 16 of 30 runs with 12 filters printed only some of their cursors.

**Cause.** One filter's backlog reached the count and cancelled the subscribes of the others, which then had no cursor.

**Fix.** At the count, a filter's subscribe gets up to 5 s more. After any other end, its start is still its cursor.
