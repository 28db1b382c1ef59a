# UNL-27: after a stop of all nodes, the first node's wall clock decides the expiry of saved messages

- **State:** open
- **Test:** `TestOneWrongWallClockAtAStartExpiresNoSavedMessage` in `internal/wire`
- **Known issue:** After a stop of all nodes, a wrong wall clock on the first one to start shifts the expiry intervals of saved messages by its error, even once it is corrected. If it is ahead, they are dropped early.

An independent model reviewer found it among the limits that only the manual and the journal listed. Only the test has shown it, with three nodes' clocks and the function by which gateways judge a message.

**Cause.** Only a wall clock spans the stop. All gateways use [that of the new epoch](../cluster-time.md), so that they agree.

**Untried.** The epoch could take the median of the first majority's clocks.

The report's other case, a skew before `finalize`, concerned peer protocol 5, which can no longer join.
