# GRP-5: one group starves another on a connection, and the healthy worker is ended as hung

- **State:** fixed
- **Test:** `TestMemberSharesTheReceiveMaximumWithOtherSubscriptions` and `TestTimeoutExcludesTheCallsOfOtherSubscriptions` in `internal/gateway/mqtt`
- **Change:** A connection's shared subscriptions take turns with each other and with its other subscriptions. Time spent on their earlier deliveries no longer counts toward a member's timeout. It needs no `finalize`.

Found by an independent model tester. With a Receive Maximum of 1, one group's message was never sent while another had a backlog, and the connection was reset after the timeout.

**Cause.** A PUBACK resumed its own member at once, which took the free slot. The other member's timeout ran although the worker made progress.

**Fix** (`member_turns.go`). Free capacity goes to the member that was served least recently; the other subscriptions count as one member.
At its deadline, a member's timeout restarts from the connection's last acknowledgment, unless that was for a later delivery than the member's oldest. So a concurrent worker's hung call still times out.

**Elsewhere.** In the test, a member also starved a topic (40 to 0), and a wildcard starved a member (39 to 1). Each pair now gets 20 and 20.

**Scripts.** `two_groups_on_one_connection.py` and its control hold.

**Cost.** A member waits 1 ms for its turn while a topic of its connection is waiting too.
