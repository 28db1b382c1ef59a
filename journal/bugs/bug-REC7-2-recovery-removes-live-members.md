# REC7-2: the end of a long partition removed live members

- **State:** fixed
- **Test:** `TestStagedRecoveryOfTheHomeRemovesNoMember` in `internal/testing/sim`

An independent model tester cut all hosts off from each other for 12 s, and returned three gateway hosts 6 s after the others. 1 to 9 acknowledged calls were repeated. An earlier record had 17 such calls, which had not been traced.

**Cause.** The first member to reach the home started the group's clock. The others were on isolated gateways, tried one server per second, did not move during a call, and had less than 1 s left.

**Fix.** A client with members tries all servers while its gateway is isolated, and moves with its calls. From peer protocol 7 on, a gateway marks a member's commands after 2.5 s without an answer, or after its own isolation. Such a command of a member that is still listed gives all members 3 s.

**Failed attempt.** The coordinator first looked for a gap of 2.5 s in the log time of its commands. Two of three runs still repeated calls: log time stops without a leader, so a partition of 12 s left a gap of 1 s.

**Cost.** After such an outage, the topics of a member that has died in it move after 3 s instead of 1 s.
