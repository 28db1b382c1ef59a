# An independent test of omitted notices, latest-only wildcards and unread DISCONNECTs

**Question.** Do three groups of fixes hold on real processes under faults? A model that had written none of them read
their code and the manual, and wrote its own checkers. Several clusters shared three CPUs.

The faults were kills, pauses, drains, and cuts of a node's peer links, its clients or both, for 1.5 to 7 s each. Some
runs also had shutdowns of the whole cluster. The windows were 5 to 8 s, except in those with purges and two with shutdowns.

| Fix | Load | Rule | Result |
|---|---|---|---|
| No notice for a handled message that has expired (RTY-3) | 300 groups with one or two SDK workers, and calls of up to 13 s that succeed or fail | Each acknowledged message is handled, or its shard gets a notice after the window. | Held for 12,612 messages in 12 runs. 2,124 were handled after their expiry, in groups without any notice. |
| The same | 1,500 groups on one shard | The same | Held for 5,359 messages in one run |
| The same | 300 groups, and a purge at each fault instead of the expiry | The same, at any time after the publish | Held for 3,164 messages in 3 runs |
| Groups pass a restart without a scan | 300 groups, with shutdowns | As in the first row | Held for 3,931 messages in 4 runs |
| Wildcards with latest-only and ordinary topics (LAT-1) | 120 sessions with and without positions and shard keys, which withhold PUBACKs and stay away | Each event arrives in order, or a notice or Session Present = 0 follows it. The last location arrives. | Held for 24,513 events in 12 runs |
| Session Present after short connections | The same runs. A quarter of the connections never read their CONNACK, and some leave after reading 0. | No session is present without its subscription. | Held for 11,731 completed handshakes, of which 440 subscribed again |
| A takeover or DISCONNECT behind a waiting packet | 300 clients with wills, while two of five brokers are paused for 16 s | A DISCONNECT cancels the will and sets the expiry. A takeover closes the old connection, and publishes its will once. | **Failed** ([SKP-1](bugs/bug-SKP-1-busy-gateway-misses-a-disconnect.md)) |

**The checkers can fail.** Each mutant had one run:

| Mutant | Violations |
|---|---|
| Any late acknowledgment of the shard passes a gap | 16 messages |
| An acknowledged end hides every removal of its generation | 22 sessions |
| A DISCONNECT alone confirms a session | 11 sessions |

**Not covered.** MQTT members of groups, losses beyond f, rolling upgrades, and pauses. One notice covers all
earlier messages of its shard, so each group had at most six messages. A client that has never subscribed and leaves
after Session Present = 0 is told 1 at its return. The first checker took that for a fault, but the manual states it.

## A second reading of four changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestGroupRepeatsNothingInARollingDeploy` | Each worker must handle 2 or 3 of one message per shard, instead of any message. | Stricter. The limits of delay and repetition are checked before and after. |
| `TestRolledBackCatalogIsReportedAndRebuiltFromTheSurvivor` | The survivor has the retained message before its isolation. | As strict. No assertion has changed, and a survivor without that message is K9e. |
| `TestPurgeHoldsWhenTheOnlySurvivorHasMissedIt` | The same | Stricter: the survivor now surely has the message that is purged. |
| `checkNodeArguments` | The sample must give no usage error, and must pass with a local address, directory and credentials. | As strict. Every check of the earlier `--check-config` gave a usage error. |
