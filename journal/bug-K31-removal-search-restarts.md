# K31: a filter's search for a removed match may not end in a huge shard

- **State:** open
- **Test:** `TestSearchForARemovedMatchEndsWhileARuleAdvances` in `internal/broker`
- **Known issue:** A filter that overlaps a retention rule stops catching up on a shard whose topics take longer to search than a tenth of the rule's retention; by calculation, above 10 million topics in one shard under a rule of 5 s, and fewer on a slow network.

From the project's earlier records. The test shows it with 70,000 topics, by advancing the rule between any two scans. It was not run on real processes, and no fix was built.

A search visits 65,536 topics per scan, and starts over when an overlapping rule advances, since a visited topic may have lost a message since. The reader waits, and gets no wrong answer.

A notice after some restarts would end the wait, but could be false. An exact fix needs the check to carry each rule's offset at the start of the search, in the scan's frames and in the gap receipts that clients store.
