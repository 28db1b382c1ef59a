# PRF-4: the measurement of the groups' backlogs takes bursts of CPU time

- **State:** fixed
- **Test:** `TestBackgroundTaskYieldsToABacklogForALimitedTime` in `internal/driver/eventloop`; `TestBacklogMeasurementSendsEachCursorToItsReplicas` and `TestDecodedProgressHasOnlyTheSelectedShards` in `internal/node/admin`

Found by an independent model reviewer of the performance, with profiles and prototypes. With 120 groups, the measurement took 20 to 40% of every broker's core for 0.3 s of each 10 s, and made 43% of a broker's garbage.

**Cause.** `measureConsumerLag` and `scanClients` in `node/lag.go` took one step in every iteration, also during a burst of messages. All brokers answered at once, in JSON, and one decode took up to 4.5 ms. Each broker decoded the cursors of all its host's shards.

**Fix.** The steps run only when the loop has no other work (`Loop.CallInBackground`). A finalized cluster makes the two calls in `encoding/gob`, also through a relay. A broker keeps only the cursors of the shards that it leads or has archives of. [slow-seconds.md](../slow-seconds.md) has the figures.

**Cost.** On a saturated node, a scan starts 50 ms later. A broker that becomes a shard's leader while it decodes a request reports that shard as unanswered.
