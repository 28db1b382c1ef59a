# UNL-49: a broker without a memory holder closes its clients late when it dies

- **State:** fixed
- **Test:** `TestUnsupervisedBrokerWithClientsHasAMemoryHolder` in `internal/node/supervisor`; `TestMemoryOutlivesTheDescriptorsOfAKilledProcess` in `internal/node/host`

An independent model reviewer found it among the limits that only the manual and the journal listed.

**Cause.** Linux frees a dead process's memory before it closes its sockets, at [150 ms per GB](../stalls.md). Only `serve` on amd64 started the holder, which is in assembly and needs someone to reap it.

**Fix.** `hivelane node` starts it too, and the init process reaps it like any orphan. arm64 has its own assembly. The second test passed three times on Debian's arm64 kernel 6.1 under `qemu-system-aarch64`; CI does not run it there,
and the pause was not measured on that processor.

A kill that includes the holder, as by the OOM killer or of the whole cgroup, still frees the memory first.
