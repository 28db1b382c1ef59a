# COG-6: a seek during a failover delivers less than was asked for

- **State:** fixed
- **Test:** `TestSeekDeliversNoLessAfterALateAnswer` and `TestDiscardEndsAfterAPauseOfItsGateway` in `internal/gateway/group`; `TestGatewayCountsTheDelayOfAGroupCommand` in `internal/node/admin`; `TestSeekCountsAPauseOfTheAdminNode` in `cmd/hivelane`

An independent model tester paused a host as `group seek --to 3s` started. The command exited with 0, and 20 to 44 of 1,130 messages were missing. The same report had the lead that a paused gateway could run a `discard` much later.

**Cause.** The command carries an age, and each receiver counted it from its own arrival.

**Fix.** The gateway asks a shard for a margin more, and asks again with twice the margin if the answer took longer. The forwarding node first gets a ticket from the gateway, as a purge does. The gateway adds the ticket's age to the seek, and refuses any command after 10 s. The command line sends `Expect: 100-continue`, and so computes the age only once the admin node answers. A running operation ends if its gateway was paused.

**Cost.** A seek starts at least 25 ms earlier.
