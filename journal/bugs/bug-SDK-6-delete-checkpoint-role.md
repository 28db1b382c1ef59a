# SDK-6: `DeleteCheckpoint` does not dial an egress node

- **State:** fixed
- **Test:** `TestCheckpointWriteDialsAServerWithTheEgressRole` in `internal/sdk/clientcore`
- **Change:** `DeleteCheckpoint` and `hivelane checkpoint delete` work with separate ingress and egress nodes, and fail at once if no listed server has the egress role.

It was found by an independent model tester: 19 of 36 deletions ran into their timeout.

**Cause.** `WriteCheckpoint` reported a missing connection without recording that the egress role is needed, so none was dialed.

**Fix.** It records the role, and returns the wrong-role error once every server is known to lack it. Publishes, subscriptions and groups already did.

**Scripts.** `checkpoint_delete_split_roles.sh` and its control exit with 0.
