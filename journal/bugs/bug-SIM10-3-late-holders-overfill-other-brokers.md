# SIM10-3: a re-creation overfills other brokers while the late holders of its files connect

- **State:** fixed
- **Test:** `TestRecreationOverfillsNoBrokerWhileLateHoldersLink` and `TestLateHoldersThatNeverLinkBlockNoRecreation` in `internal/catalog/control`

Found by `TestSeedsWithFullBrokersAndSlowDisks`, which failed 1 of 200 new seeds at 2b60c248, 710057: publishes were refused for 34 s, where the test permits 15 s. Nothing was lost.

**Cause.** Two of five brokers had become Down for their late start, and a shard had two of its three files on them. Its re-creation follows their first report with those files, but Down ends only once they have all links,
here 0.3 s later. In between, the placement excluded them, and correctly found no room for the shard's 3.4 MB elsewhere: the two other candidates had 1.0 MB each left below 68% of their 16 MiB, once the same
placement had given one of them another shard. `exemptShardsWithoutMajority` then counted the shard as empty, since a full broker is better than an unavailable shard. So those two got all four shards, 82% of their limit,
and they refuse publishes from 80% on. The rebalance had to copy the shard's archives back over the slow disks.

**Fix.** No shard is exempted while a Down broker is live and has read its states (`awaitsReturningBroker`). Such a shard lacks a majority, so it waits, and the end of Down starts the next placement.
A partitioned broker may never get its links, so the wait uses the clock of the other waits for a loading broker: it ends one `--repair-delay` after the last start or end of any broker's loading.
Shards with room for a majority do not wait.

**Cost.** If the links never come, a shard without room is re-created up to 9 s later by default: the delay of 4 s, and up to 5 s until the placement's next attempt. Each start of a broker, and a new catalog leader, restarts that time.
The shard then overfills the others as before, which is the intended choice against an unavailable shard.

Seeds 710001 to 710200 of the scenario pass with the fix. It was not run on real processes.
