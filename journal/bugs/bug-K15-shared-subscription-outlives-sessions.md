# K15: a shared subscription outlives its last session

- **State:** documented, and no fault of the server: an intended deviation, without which every deploy would lose messages.
- **Test:** `TestSharedSubscriptionKeepsItsBacklog` in `internal/gateway/group`
- **Behavior:** A `$share` group keeps its position for 7 days after its last session, unlike MQTT 5, 4.8.2, so a new member gets the backlog. Ending it would lose the messages of every deploy.

From the project's earlier records.

W15 promises the position after an UNSUBSCRIBE and a clean start, and M1 promises MQTT 5, which discards it. No behavior satisfies both, so the one that loses no data stays.
`hivelane group seek` and `delete` discard a backlog on purpose.
