# OPS10-5: the host in `--admin` still ran when `hivelane shutdown` returned

- **State:** fixed
- **Test:** `TestShutdownWaitsUntilTheAskedHostHasExited` in `cmd/hivelane`

An independent model tester measured that this host exited 0.55 s after the command. systemd ignores a start of a unit that is still active, so an immediate `systemctl start` could leave it down. systemd itself was not run.

**Cause.** The host that runs the shutdown waits for the others' exits, answers, and only then begins its own `ExitLinger`. It cannot answer after its exit.

**Fix.** The command probes `/healthz` until it gets no answer. On real processes, that host exited before the command in 12 of 12 shutdowns, and in 0 of 12 without the fix. A caller of `POST /v1/shutdown` gets no such wait.

**Cost.** The command takes 0.6 s longer, and 2 s with `--wait-after-shutdown`, whose admin port stays open.
