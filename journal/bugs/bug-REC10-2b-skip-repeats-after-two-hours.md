# REC10-2b: the skip of an inherited session's counters repeats after two hours

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestSessionThatIsInheritedAgainAfterOnePeriodOfTheSkip` in `internal/gateway/mqtt`
- **Known issue:** If two power cuts restore the same record of an MQTT session, which has published between them, its publishes on those topics can fail for up to 3 minutes, and a will can be dropped. That needs over 16 connections per second between the starts, or a record whose age passes 110 minutes, or any further 2 hours, between them. Connect with a new client identifier.

What remains of [REC10-2](bug-REC10-2-second-power-cut-fakes-a-puback.md), found by the model that fixed it. The test shows the failing publishes, whose counters are below those that the topic's shard remembers. The will is by reading: it has the last counter of its range. The false PUBACK of this case went with [LAT10-1](bug-LAT10-1-frequent-connections-fake-a-puback.md). With starts that are 30 s apart, that affects 0.4% of the sessions with old records.

The skip must grow with time, and 23 bits of ranges cannot do that without a limit. The attempt without a period changed the producer at that limit, and published delayed wills after a single power cut. A complete fix needs a durable count of a shard's losses in the catalog and its routes, or wills and receipts that keep their own producer. Both change a format, and were not built.
