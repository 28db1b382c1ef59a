# DSN-2b: the shards of two slow hosts can pause for far longer than their speed requires

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestBacklogDoesNotAlternateBetweenTwoCappedHosts` in `internal/testing/sim`
- **Known issue:** If two broker hosts in different zones become slow, the shards that they share pause. With capacity for twice those shards' traffic, that usually lasts 1 to 1.5 s, but 1 of 36 runs on real processes took 2.3 s, and 6 of 64 before the last change took up to 3.6 s. With 1.5 times that traffic, 12 runs took 1.8 to 8.3 s.

This remains of [DSN-2](bug-DSN-2-two-slow-hosts-in-different-zones.md), and showed in many runs of that reviewer's script. The caps leave twice the traffic of the shared shards, so a long pause is not the hosts' speed.

Two causes of a collapse for 10 to 30 s are fixed (the test's limit of 8 s, and `TestSlowMembersDoNotReplaceAFasterLeader`).
Five rules in `replica/hold_back.go` keep the simulated script within 2 s (`TestSecondCappedHostKeepsThePauseLimitOfSharedShards`). The test above has lower caps, and still exceeds 2 s.

A pre-vote of the previous leader no longer makes its successor probe it (`TestPreVoteThatCrossesTheFirstAppendDoesNotStopThePreviousLeadersEntries` in `internal/broker/replica`).

The rest is an election of about 1.3 s, after which the new leader waits for its predecessor's queue or for the other host's catch-up.
[A second slow host](../second-slow-host.md) has the traces, every variant's numbers, the costs, and what is left to try.
