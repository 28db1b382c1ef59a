# K31: a filter's search for a removed match did not end in a huge shard

- **State:** fixed
- **Test:** `TestSearchForARemovedMatchEndsWhileARuleAdvances` and `TestSearchOfSeveralStepsHasAGapExactlyIfAMatchIsRemovedMeanwhile` in `internal/broker`
- **Change:** A filter catches up on a shard with millions of topics, however often a retention rule advances. It needs no `finalize`.

From the project's earlier records. The tests show it with 70,000 topics, by advancing the rule between any two scans. It was not run on real processes, which by calculation take 10 million topics in one shard.

A search visits 65,536 topics per scan. It started over when an overlapping rule advanced, since a visited topic may have lost a message since. The search of a reader behind the window did the same at each expiry.

A replica now records how far such a search has come. When it erases a match of a visited topic, it moves the search back to that topic. It discards the record when such a match expires.
The record is local, so frames and gap receipts are unchanged, and a reader that changes its replica starts over.

A search must still take less than one retention window. Each erased message is tested against the filters of up to 16 searches, only in a shard with more than 65,536 topics; that was not measured.
