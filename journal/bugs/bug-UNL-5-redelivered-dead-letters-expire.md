# UNL-5: a redelivered dead letter is gone if no worker runs for a window

- **State:** fixed
- **Test:** `TestDeadLetterStaysUntilItsRedeliveryIsAcknowledged`, `TestLateAcknowledgmentOfARedeliveryRemovesItsDeadLetter` and `TestRedeliveryFreesTheQuotaOfDeadLetters` in `internal/gateway/group`; `TestRedeliveredDeadLetterKeepsItsStateInASnapshotAndAnInheritance` in `internal/broker/topic`

An independent model tester ran `group redeliver` on 20 dead letters, and started the worker one window later. The command had exited with 0, and none was handled or stored.

**Cause.** One entry appended the copy and removed the dead letter, so only an ordinary message was left.

**Fix.** From peer protocol 7, that entry only marks the dead letter. The gateway that gets the copy's acknowledgment removes it by its digest. See [dead letters](../dead-letters.md#redeliveries).

**Cost.** One more log entry per batch of acknowledged copies. A copy now needs memory of its own, so a full broker refuses `redeliver`.

**What stands.** At the limit of dead letters, the messages behind a failing one still expire like any backlog, with a notice and a problem in `status`. Memory is finite, and dropping a dead letter instead would be silent.
