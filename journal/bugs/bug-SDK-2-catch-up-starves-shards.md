# SDK-2: a filter's catch-up starves the high shards

- **State:** fixed
- **Test:** `TestFilterThatIsFasterThanItsPublishersMissesNothing` and `TestGroupThatIsFasterThanItsPublishersMissesNothing` in `internal/testing/sim`
- **Change:** A filter that is behind gets the oldest messages of all shards first, so a consumer that is faster than its publishers loses nothing within the window. It needs upgraded gateways and brokers, but no new SDK and no `finalize`, and each resume costs one more scan per shard that is behind.

It was found by an independent model tester: a checkpoint consumer resumed at half of the window at 1.25 times the publish rate, and lost 750 to 855 of 20,000 messages.

**Cause.** The SDK pauses by unsubscribing, and each new subscription scanned from shard 0. Within one subscription, a shard also lost its turn whenever a full sink discarded its result.

**Fix.** The catch-up runs in passes (`filterfeed/scan_order.go`). An `OrderedScan` names a minimum age, and the broker defers a younger match and returns its age. When all shards are deferred, the next
pass reaches a sixteenth of the age beyond the oldest. Ages are log time, from the store's time marks and the rules' samples, so a wrong wall clock changes nothing. The order is exact to
a mark, which is 4% of the window. It follows from the cursors alone, which is why the previous SDK gains too. A discarded scan now keeps its turn.

Keeping the rotation across a pause was rejected: one scan can hold a shard's whole backlog, so the last shard would still wait for all the others' newer messages.

**Elsewhere.** MQTT wildcards use the same passes. A consumer group had the second cause, and lost messages in the same scenario in the simulator. Its shards still take equal turns
instead of passes, since one shard's backlog must not delay the others. So a shard that gets more than the member's equal share can fall behind the window, with a notice.

**Cost.** A shard with a short backlog now waits for older ones. The throughput of a catch-up was not measured.

**Scripts.** `filter_catch_up_starves_shards.sh` and its control exit with 0. The oldest delivery was 12.9 and 12.8 s old after a pause of 12 s; the control had had 23 to 25 s. The case also holds with the previous release's SDK.
