# LIM-3: saved messages expire while they load

- **State:** fixed
- **Test:** `TestMessagesDoNotAgeWhileTheyLoad`, `TestShardThatLoadsFirstIsReadableAndAgesWithTheLast` and `TestLateBrokerKeepsItsFilesDuringASlowLoad` in `internal/testing/sim`, and `TestHeadsOutlastTheArchivesAcrossUnfinishedLoads` in `internal/broker/topic`
- **Change:** Peer protocol 7 adds the entry `CommandStartArchives`, the frame `ArchiveLoad`, a snapshot section, and `archive_delay_seconds` in the catalog's record of a shard.

Found by an independent model tester. With 250 MB on disks of 7 MB/s and a rule of 15 s, consumers that returned at once missed 33 to 57 of 200 messages. `status` said healthy and settled.

**Cause.** An archive aged from the moment at which the catalog named it, but served no reader until its files were read.

**Fix.** An archive from a file does not age until the shard's leader has started the archive clock, which it does once a holder has read all of its files. The inherited heads, the gap reasons, the routes and the catalog all follow that clock. `status` reports `loading`, and is not settled meanwhile. The [design](../planned-load.md) has the rules.

**Cost.** The old messages stay for the load's duration longer, while new ones arrive. A nearly full cluster can therefore refuse publishes until they begin to expire. [LIM-3b](bug-LIM-3b-new-messages-expire-behind-the-load.md) has the new messages. Before `finalize`, an archive ages as before.
