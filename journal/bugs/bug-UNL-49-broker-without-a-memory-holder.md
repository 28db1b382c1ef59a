# UNL-49: a broker without a memory holder closes its clients late when it dies

- **State:** open
- **Test:** `TestUnsupervisedBrokerWithClientsHasAMemoryHolder` in `internal/node/supervisor`
- **Known issue:** On arm64, or under `hivelane node`, a killed broker that also serves clients needs 150 ms per GB of its memory to close their connections. Its MQTT clients pause for that long.

An independent model reviewer found it among the limits that only the manual and the journal listed.

**Cause.** Linux frees a dead process's memory before it closes its sockets, at [150 ms per GB](../stalls.md). Only `serve` on amd64 starts the holder, which is in assembly and needs someone to reap it.

The test checks that `hivelane node` has a holder, and not the pause: exceeding 2 s takes over 6 GB. No test on amd64 shows the case of arm64.
