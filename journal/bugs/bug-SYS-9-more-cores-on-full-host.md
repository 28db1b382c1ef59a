# SYS-9: a full host that restarts with more cores does not regain its replicas

- **State:** fixed
- **Test:** `TestFullHostThatRestartsWithMoreCoresGetsItsReplicasBack` in `internal/catalog/control`
- **Change:** A host that restarts with a higher `--cores` regains its replicas up to 83% of its memory limit, as with the same value. This needs no `finalize`.

Found by an independent model tester. At 73% of its memory, a host restarted with four cores instead of one. Six or seven shards kept only two replicas, and the rolling restart stopped.

The host divides its limit among its nodes, and the allowance of 83% for a restart applied only to a broker whose own replicas all fitted. The catalog now divides them among that host's brokers if they fit there together.
Brokers that run separately on one machine do not share the allowance.

`more_cores_on_full_host.py` exits with 0 from one to four cores, and from two to three.
