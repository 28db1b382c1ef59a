# PHO-9: a refused publish with a counter was stored after its QoS 2 successor

- **State:** fixed
- **Test:** `TestRefusedPublishWithACounterIsNotStoredAfterAPlainSuccessor` in `internal/gateway/mqtt`
- **Change:** A persistent session also repeats the refusal of a publish with a `counter`, so it cannot follow a later one without. It needs `finalize`, and costs such a refusal one save.

Found by an independent model tester. The answers were lost, the quota became free, and subscribers saw 2 before 1.

**Cause.** The session left such a refusal to the shard, which refuses a counter below a stored one. A successor without a counter has another producer.

**Fix.** The session keeps every refusal.

**Scripts.** `refused_counter_follows_successor.py` and its control hold.
