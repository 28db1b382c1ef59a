# OPS9-7: stops, a drain and a recovery released the last saved copies of waiting shards

- **State:** fixed
- **Test:** `TestBrokerWithTheFilesOfAWaitingShardIsNotReleased`, `TestRecoveryKeepsTheFilesOfAStoppedBrokerThatItDoesNotName` and `TestRecreatedShardGetsNoMajorityOfExitedFounders` in `internal/catalog/control`

An independent model tester found it. After a start of five of six hosts, `safe-to-stop`, SIGTERM and `drain` released the hosts with the only files of four shards.
`recover` of the absent host then reported no erased shard, and 23 of 400 retained messages were lost. In one run, shards were still unavailable after 70 s instead.

**Causes.** A restarted broker holds such a shard under its predecessor's member, which no check counted. The re-creation and its estimate accepted the last report of a broker that had stopped since.

The outage had a cause of its own. A broker is `Down` only 4 s after its exit, and counted as a founder until then. A generation with two such founders had no majority until they returned.
Two stops just before `recover` left 19 of 64 shards in that state.

**Fix.** `control/pending_files.go` lists the needed holders of files, for all of those checks. A shard [waits for a stopped holder](../pending-files.md), and `recover` and `status` name it.
Most founders of any new generation must be live. A broker with pending states also keeps waiting for its admission while the catalog has no leader.

**Cost.** While shards wait, their holders do not exit at the first SIGTERM. A holder that dies must return or be named in `recover`.
