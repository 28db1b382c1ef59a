# CON-5: a handler whose parent has exited outlives a killed `sub`

- **State:** fixed
- **Test:** `TestOrphanedHandlerEndsWithAKilledSub` in `cmd/hivelane`
- **Change:** On Linux, the death of `sub --exec` also kills a background handler in another process group whose parent has exited. The command inherits one more descriptor, numbered 100 or above.

The rest of [VGR-3](bug-VGR-3-command-under-timeout.md), found by an independent model tester with `(timeout 20 HANDLER &) | cat`.

**Cause.** Such a handler is neither in the command's process group nor among its children.

**Fix.** Each run of the command inherits a descriptor of its own, and the watchdog also kills the processes that have it. A daemon, which also starts a session or closes its descriptors, still detaches (`TestWatchdogKillsNoDaemon`).
A subreaper was rejected, since Go can make the shell one only by starting the whole binary again for each batch.
