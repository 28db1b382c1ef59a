# K36: a gateway kept proposing to a follower without a leader

- **State:** fixed
- **Test:** `TestProxyWithdrawsItsOfferWhateverTheGatewayLists` in `internal/testing/sim`
- **Change:** A gateway that is cut off together with a follower now always notices that the follower has lost its leader, and moves its clients. The fix is in the brokers, and needs no `finalize`.

From the project's earlier records. Seed 9156810 of `TestSeeds` paused for 2.67 s at 8b2de0e, which was until its fault ended. The fault cut the input of a host with a gateway and a follower.

**Cause.** The gateway listed the leader as slow, and the follower on its host offered to be a proxy. When the gateway's session with the leader ended, it took the leader off that list at once,
but listed it as unlinked only after two checks. The follower lost the leader between the two, and sent its withdrawal only to gateways that listed the leader.
So the gateway kept the offer, counted the shard as served, and never became isolated.

**Fix.** A follower that has sent an offer to any gateway withdraws it from all of them. A gateway without the offer ignores that.
The cost is one small frame per gateway for such a shard's change of leader.

The test sweeps the time between the two losses, and failed for four of its nine offsets without the fix. Other changes had already altered the seed's run.

**Elsewhere.** Routes go to all gateways, whatever they list.
