# DSN-2b: the shards of two slow hosts can pause for far longer than their speed requires

- **State:** open
- **Test:** `TestSecondCappedHostKeepsThePauseLimitOfSharedShards` in `internal/testing/sim`
- **Known issue:** If two broker hosts in different zones become slow, the shards that they share pause, usually for 1 to 2 s. Some runs on real processes take several seconds, and more if one host is far slower than the other.

This remains of [DSN-2](bug-DSN-2-two-slow-hosts-in-different-zones.md), and showed in many runs of that reviewer's script. The caps leave twice the traffic of the shared shards, so a long pause is not the hosts' speed.
The test shows pauses of up to 2.4 s. Two causes of a collapse are fixed (`TestBacklogDoesNotAlternateBetweenTwoCappedHosts`, `TestSlowMembersDoNotReplaceAFasterLeader`).

[A second slow host](../second-slow-host.md) has the trace, a fix that was removed again, and the causes of the collapse.
