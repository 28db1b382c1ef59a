# VGR-3: a command under `timeout` outlives a killed `sub`

- **State:** fixed
- **Test:** `TestCommandEndsWithAKilledSub` in `cmd/hivelane`
- **Change:** On Linux, the death of `sub --exec` also kills the command's descendants in other process groups.

The rest of [APP-5](bug-APP-5-command-outlives-sub.md), found by an independent model tester.

**Cause.** `timeout` starts a process group of its own.

**Fix.** The watchdog follows the children in `/proc`. A session would also contain them, but would take the terminal from the command.

**Scripts.** `timeout_command_outlives_sub.py` and its control exit with 0.
