# XGR-4: `sub --exec` fails under a limit of 100 open files

- **State:** fixed
- **Test:** `TestCommandRunsUnderALowLimitOfOpenFiles` in `cmd/hivelane`
- **Change:** `sub --exec` works under a low limit of open files. No release had this bug.

It was found by an independent model tester. The descriptor of [CON-5](bug-CON-5-orphaned-handler-outlives-sub.md) needed a number of at least 100, and now falls back to one from 10.
