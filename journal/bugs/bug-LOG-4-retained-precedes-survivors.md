# LOG-4: after a re-creation, a wildcard got a retained message and then older ones

- **State:** fixed
- **Test:** `TestInheritedRetainedMessageDoesNotPrecedeOlderSurvivingOnes` in `internal/testing/sim`
- **Change:** After a loss beyond f, an MQTT wildcard or `WithRetained` gets no retained message before its topic's older surviving messages. It needs no `finalize`.

Found by an independent model tester. A session resumed after two of three hosts had crashed, and repeated its SUBSCRIBE. It got `3, 1, 2, 3` on up to 500 of 500 topics.

A page omits the retained messages that follow the cursor. A re-created shard has no offset for an inherited one, so it listed them all, and the scan then delivered the archive.

If a page has such a message, the gateway now first reads that shard's archives from the cursor, and omits the retained messages that it finds there. Skipping the archive would have been simpler, but would lose surviving messages.

Such a subscription scans the archive once more for each resume during its retained messages. A gateway at its limit of 16,384 filters of 1,024 shards skips that read.

`log4_retained_precedes_survivors.py` exits with 0 in two runs, as does its control.
