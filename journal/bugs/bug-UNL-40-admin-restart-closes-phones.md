# UNL-40: two crashes of the admin process outlasted the balancer's timeout

- **State:** fixed
- **Test:** `TestAdminProcessRestartsWithinTheBalancersTimeout` in `internal/node/supervisor`

An independent model reviewer found it among the limits that only the manual and the journal listed. Only the test has shown it. From its second crash in a row, the admin process waited 1 s like a node, and the checker closes a host's phones after 0.45 s without an answer.

**Fix.** It waits 50 ms, and starts at the supervisor's next tick. **Cost.** One that can never start logs ten errors a second instead of one.

The rest is [UNL-40b](bug-UNL-40b-checker-alone-decides.md).
