# PAU-16: late reports with many tokens stopped a gateway

- **State:** fixed
- **Test:** `TestDigestsWithDistinctTokensCauseFewEvictions`, `TestRepeatedDigestAddsOneTopic` in `internal/gateway/group`
- **Symptom:** A member sends 8,192 late reports with different tokens, and then one with 8,192 digests. Its gateway's event loop stops for over 7 s. The SDK sends no such reports.

Found by an independent model tester, with three real nodes on a busy machine.

**Cause.** `makeRoom` copied all remaining digests for each token that it evicted. Also, a digest that was reported again with a higher token and another key added a topic each time, until the next check.

**Fix.** A shard has 16 evictions between two checks, and then drops the new digests instead, which can only repeat messages. A digest keeps its first key.

| | Before | After |
|---|---|---|
| Another client's longest ping | 7.7 s, one run | 0.1 and 2.2 s |
| The same if the reports share three tokens | 0.2 s, one run | 0.1 and 1.1 s |
| The gateway's peak memory in 12 s of changing keys, one run | 340 MiB | 209 MiB |

The two worse runs shared their CPUs with two other clusters and a test. Their stalls were in the reads, and were not traced. The coordinator copies a shard's waiting results for each one that it adds, which may be the cause.
