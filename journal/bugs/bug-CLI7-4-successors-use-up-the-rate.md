# CLI7-4: A publisher above its rate limit gets only a part of that rate

- **State:** fixed
- **Test:** `TestSuccessorOfARefusedPublishUsesNoRate` in `internal/gateway`

An independent model tester found it. At 150 publishes per second, a limit of 100 and a round trip of 50 ms, 61 to 65 were
acknowledged.

The successors of a refused publish were in flight, were charged, and were then rejected by their shard. The gateway now
rejects them itself, without a charge. Other refusals are left out: each successor of a forbidden publish would need a round
trip of its own.

Cost: a part of the excess waits in the SDK, and is refused there with `ErrTimeout` instead of `ErrRateLimit`.
