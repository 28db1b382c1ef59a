# LAS9-2: an idle member gets `unconfirmed` dead letters after its replay has ended

- **State:** open
- **Test:** `TestDrainOfAnIdleMemberAfterAReplayMakesNoDeadLetter` in `internal/gateway/mqtt`
- **Known issue:** If an MQTT group member repeats a publish above QoS 0 after a reconnect and is then idle, a break or a shutdown of its gateway before its next ping makes `unconfirmed` dead letters of the messages that it handled successfully during that replay. Nothing is lost, but redelivering them repeats finished work. Publish only at QoS 0 on the consuming client.

An independent model tester found it with a Paho Python 1.6.1 member that had a persistent session and repeated one unanswered QoS 1 publish. At a round trip of 60 ms, its backlog of 1 or 4 messages arrived before that PUBACK. All calls succeeded, the member was idle for 10 s, and its gateway got SIGTERM. Each message became a dead letter in 3 of 3 runs of `last/mqtt/paho_member_is_idle_after_a_replay.py`, in 0 of 2 without the publish, and in 0 of 1 on bd582c56.

**Cause.** `isReplaying` (`gateway/mqtt/late_retry.go`, `recordPublish`) ends only at a further publish, a PUBACK that is not early, or a PINGREQ. By the code, it therefore lasts for up to a keepalive, 60 s by default, after the last answer. `dropEarlyPubacks` also treats the gateway's own orderly close as a break.

It is a regression of 763460fb, which stays because the bug that it fixed lost messages ([CLI9-9](bug-CLI9-9-retry-request-after-its-puback.md)). No fix has been attempted.
