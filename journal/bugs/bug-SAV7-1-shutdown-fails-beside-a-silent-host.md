# SAV7-1: a successful shutdown reported `EOF` if a host fell silent during it

- **State:** fixed
- **Test:** `TestNodeOfTheCommandOutlastsASlowExitCall` in `internal/node/admin`

Found by an independent model tester, who dropped a host's packets after the command's check; 9bf675b9 does the same. The command exited with 1 although everything was saved,
and lost its warning about that host. The last call waits 3 s for a silent node, and the node that ran the command exited 0.5 s after its own call.

That node now outlasts the call. Calling it last would not do, since the exit of another node of its host ends the host.

Another tester suspected that a backup could start before the brokers had written their inventories, which follow that call. The command now returns 0.5 s later, which is all
the time that a node gives its disk for them.
