# WGR-3: without `PATH`, a command under `timeout` outlives a killed `sub`

- **State:** fixed
- **Test:** `TestCommandEndsWithAKilledSub` in `cmd/hivelane`
- **Change:** The death of `sub --exec` ends its command also without `PATH`.

The rest of [VGR-3](bug-VGR-3-command-under-timeout.md), found by an independent model tester. The watchdog got an empty `PATH` and did not find `cat`. It now uses only builtins, and the test runs `sub` with an empty environment.

`watchdog_without_path.py` and its control exit with 0.
