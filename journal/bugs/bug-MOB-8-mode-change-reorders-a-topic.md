# MOB-8: a change from latest-only to all delivered an older message last

- **State:** fixed
- **Test:** `TestChangeOfTheDeliveryModeKeepsATopicInOrder` in `internal/gateway/mqtt`

An independent model tester got location 4 and then location 1, after a SUBSCRIBE that changed a wildcard's mode while its window was full.

**Cause.** The SUBSCRIBE withheld the queued message for its retained scan. The latest-only window was flushed later, and its newer message went to the ordinary queue.

**Fix.** A window's message joins the withheld ones of its shard, if there are any. Flushing before withholding, as the report proposed, would miss messages that an earlier SUBSCRIBE has withheld.
A topic that changes its mode now also ends the topics' turn, which had waited for its timeout of 1 s. Neither has a cost.
