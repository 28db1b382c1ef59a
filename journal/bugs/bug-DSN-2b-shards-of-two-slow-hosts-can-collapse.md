# DSN-2b: the shards of two slow hosts can pause for far longer than their speed requires

- **State:** open
- **Test:** `TestSecondCappedHostKeepsThePauseLimitOfSharedShards` in `internal/testing/sim`
- **Known issue:** If two broker hosts in different zones become slow, the shards that they share pause, usually for 1 to 2 s. On real processes, 8 of 54 runs paused for 2.4 to 15 s, without a failed publish.

This remains of [DSN-2](bug-DSN-2-two-slow-hosts-in-different-zones.md), and showed in many runs of that reviewer's script. The caps leave twice the traffic of the shared shards, so a long pause is not the hosts' speed.
The test shows pauses of up to 2.4 s, and not the collapse.

[A second slow host](../second-slow-host.md) has the trace, the likely cause of the collapse, a fix that was removed again, and what is left to try.
