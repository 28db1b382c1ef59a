# VGR-5: with `TMOUT` and bash as `/bin/sh`, the watchdog kills a healthy command

- **State:** fixed
- **Test:** `TestWatchdogIgnoresTheShellsReadTimeout` in `cmd/hivelane`
- **Change:** An exported `TMOUT` does not limit the command of `sub --exec`. No release had this bug.

It was found by an independent model tester. Bash takes `TMOUT` as the timeout of `read`, whose failure the watchdog of [APP-5](bug-APP-5-command-outlives-sub.md) took for the death of `sub`. It now has an empty environment.

`watchdog_kills_healthy_command.py` and its control exit with 0.
