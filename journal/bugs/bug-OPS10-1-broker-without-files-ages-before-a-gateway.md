# OPS10-1: after a shutdown, a broker without its files let messages and sessions expire before any gateway ran

- **State:** fixed
- **Test:** `TestNothingAgesBeforeTheFirstGatewayOnABrokerWithoutTheFilesOfTheShutdown`, `TestNothingAgesBeforeTheFirstGatewayAfterARestore` and `TestLateBrokerFreezesNoPeerAfterTheFirstGatewayHasRun` in `internal/testing/sim`
- **Change:** Brokers of peer protocol 7 exchange the empty frame `GatewayAwaited`.

An independent model tester started the brokers after a shutdown, and the gateway 40 s later, with a window of 30 s. One broker was new, had an empty disk, or had crashed before the shutdown. 51 to 78 of 100 messages and 10 to 21 of 40 sessions were gone.

**Cause.** Each broker decided from its own files whether the cluster awaited its first gateway. The time of any other broker ran: in the shards that it led, and in its copies of the archives, whose age the other holders adopt.

**Fix.** A broker that awaits a gateway says so in each session with a broker, before any replication. The receiver freezes too, and tells its own peers, unless it knows of a gateway: by a session with one, or by a `GatewayRunning` in a session that is still open. That exception keeps a broker that starts late with the files from freezing a cluster that has resumed. The wait ends as before, with either sign of a gateway.

**Rejected.** A record's `StoppedGeneration` could be the signal. But it lasts for the whole generation, so a broker that joined during any later outage of the gateways would freeze, and a catalog that was rebuilt from a summary does not set it.

**Elsewhere.** After a restore, no broker froze, since a restored state forgets its stop before the broker looked for one. The simulator lost every message that way. The broker now looks first. The other two reasons to freeze, the drain and a start during a shutdown, already come from the command, the catalog or the peers.

**Cost.** One empty frame per session between brokers while no gateway runs.
