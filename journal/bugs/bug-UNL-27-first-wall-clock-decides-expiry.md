# UNL-27: after a stop of all nodes, the first node's wall clock decides the expiry of saved messages

- **State:** open
- **Test:** `TestOneWrongWallClockAtAStartExpiresNoSavedMessage` in `internal/wire`
- **Known issue:** After a stop of all nodes, a wrong wall clock on the first one to start shifts the expiry intervals of saved messages by its error, even once it is corrected. If it is ahead, they are dropped early.

An independent model reviewer found it among the limits that only the manual and the journal listed. Only the test has shown it, with three nodes' clocks and the function by which gateways judge a message.

**Cause.** Only a wall clock spans the stop. All gateways use [that of the new epoch](../cluster-time.md), so that they agree.

**No complete fix is possible.** Two of three hosts must serve alone, and if their clocks differ, nothing says which is right.

**Left to try,** for three or more clocks. The catalog's first leader could commit their median as a correction of the epoch, which tables and pongs would carry, and MQTT deliveries would wait for.
A correction that each gateway computes from its own links is not enough. It can lower a message's age after another gateway has dropped it, and the message then arrives after its successors.
Replacing the epoch by the median has that fault too, and a later step of most clocks would then end the epoch of the running cluster's messages. Neither was built.

The report's other case, a skew before `finalize`, concerned peer protocol 5, which can no longer join.
