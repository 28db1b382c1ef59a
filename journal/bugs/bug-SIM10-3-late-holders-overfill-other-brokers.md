# SIM10-3: a re-creation overfills other brokers while the late holders of its files connect

- **State:** open
- **Outcome:** not reached
- **Test:** `TestRecreationOverfillsNoBrokerWhileLateHoldersLink` in `internal/catalog/control`
- **Known issue:** If two of a shard's brokers return late from a power cut, and the others are nearly full, the shard can be re-created on the full ones. They refuse publishes until a rebalance has moved it, which took 34 s with slow disks.

Found by `TestSeedsWithFullBrokersAndSlowDisks`, which failed 1 of 200 new seeds at 2b60c248, 710057: publishes were refused for 34 s, where the test permits 15 s. Nothing was lost.

**Cause.** Two of five brokers had become Down for their late start, and a shard had two of its three files on them. Its re-creation follows their first report with those files, but Down ends only once they have all links,
here 0.3 s later. In between, the placement excluded them, and correctly found no room for the shard's 3.4 MB elsewhere: the two other candidates had 1.0 MB each left below 68% of their 16 MiB, once the same
placement had given one of them another shard. `exemptShardsWithoutMajority` then counted the shard as empty, since a full broker is better than an unavailable shard. So those two got all four shards, 82% of their limit,
and they refuse publishes from 80% on. The rebalance had to copy the shard's archives back over the slow disks.
