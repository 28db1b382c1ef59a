# DSN-2b: the shards of two slow hosts can pause for far longer than their speed requires

- **State:** open
- **Test:** `TestSecondCappedHostKeepsThePauseLimitOfSharedShards` in `internal/testing/sim`
- **Known issue:** If two broker hosts in different zones become slow, the shards that they share pause, usually for 1 to 2 s. On real processes, 20 of 94 runs paused for 2 to 22 s, and three of those refused publishes.

This remains of [DSN-2](bug-DSN-2-two-slow-hosts-in-different-zones.md), and showed in many runs of that reviewer's script. The caps leave twice the traffic of the shared shards, so a long pause is not the hosts' speed.
The test shows pauses of up to 2.4 s, and not the collapse.

[A second slow host](../second-slow-host.md) has the trace, the likely cause of the collapse, a fix that was removed again, and what is left to try.

Later traces showed two loops. The fast leader ends its sessions with the slow hosts in turn, and the slow hosts quarantine the fast leader and elect one of themselves.
A trial against both had no pause above 4.3 s in 40 runs, where main had five of 10 to 22 s. Seven of its runs still exceeded 2 s, against 12. It is not on main.
