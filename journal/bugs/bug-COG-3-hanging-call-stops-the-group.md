# COG-3: one hanging message removed every member for good

- **State:** fixed
- **Test:** `TestHangingCallEndsAsADeadLetterAndDelaysNoOtherTopic` in `internal/testing/sim`

An independent model tester gave three members a message on which the command hangs. It visited each, and the group then had no member and no dead letter, while all three processes kept running.

**Cause.** A timeout ended the whole member, which then waited for its last call. Nothing ended that call.

**Fix.**

- The SDK reports a timeout as the failure of that call, and keeps its shards while it has a free call. Another member gets the next attempt.
- `sub` kills the command at the timeout (`TestConsumerGroups`).
- `Consume` returns an error once only calls are left that have run for twice the timeout (`TestConsumeReturnsIfItsOnlyCallIsHung`).
- The timeout of an MQTT member counts an attempt only for the overdue message (`TestTimeoutOfAnMQTTMemberCountsOnlyForTheOverdueMessage`).

**Cost.** After twice the timeout, a topic can be in a second call of the same process. A serial handler no longer runs on the goroutine of `Consume`, which passes its panic on. The success of a timed-out call is ignored unless the member had no other free call.
