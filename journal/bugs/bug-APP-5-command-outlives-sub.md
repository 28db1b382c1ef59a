# APP-5: the command of a killed `sub --group` keeps running beside the next holder

- **State:** fixed
- **Test:** `TestCommandEndsWithAKilledSub` in `cmd/hivelane`
- **Change:** If `sub --exec` is killed or gets a second signal, the process group of its running command is killed too. Each batch starts one more shell.

It was found by an independent model tester: the next member handled messages 0 to 299, while the orphaned command went on with its pipe, so the topic's last handled message was 65.

**Cause.** The command has its own process group, so that a terminal's SIGINT does not reach it, and nothing ended it with `sub`.

**Fix** (`sub_watchdog.go`). A shell waits on a pipe from `sub`, and kills the group if that pipe ends during the batch. `Pdeathsig` would kill only the command's shell, and not a pipeline or a child.
Processes that a finished command has left behind keep running, as before.

**Scripts.** `killed_sub_leaves_command.py` and its control exit with 0.
