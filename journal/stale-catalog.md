# A catalog that may be stale

**Problem.** Two kinds of voters run a catalog that lacks committed changes: old ones that return after `recover --catalog` ([ADM-2b](bugs/bug-ADM-2b-old-voters-acknowledge-publishes.md)), and those on restored
volumes ([ADM-3b](bugs/bug-ADM-3b-exact-restore-keeps-its-vote.md)). Both had proofs that the voters cannot know. But any other broker can, so the catalog should hear the others before it does harm.

## Waiting for absent brokers

A new leader re-creates a shard without a survivor only once it has heard each broker with a member on record, or after 30 s. Any contact spreads a rebuild's epoch.
On five real brokers, three old voters behind a lasting partition acknowledged their first publish 31.6 s after their start, and without the wait after 2.3 s, in one run each.

| Option | Outcome |
|---|---|
| Wait without a limit | One of 20 hosts that fails to boot after a power cut would block all shards, instead of about 15% |
| Wait before every re-creation | A survivor has confirmed this catalog's fence, and would have brought a later epoch. Waiting would only lengthen the outage |
| A membership lease | If two of four hosts die, both voters, half of the shards serve today and none would. The old voters are also a majority, and would renew each other |

## Detecting a rollback

Each leader's changes form a **timeline** with a random ID, and the state lists the last 256 timelines with their first versions. A registration names the version and timeline of the broker's latest state,
or of its saved summary. If the leader's history lacks that pair, it commits the broker's name as the witness. The commit also shows that the leader is not merely deposed.

| Option | Outcome |
|---|---|
| Compare versions | The restored catalog issues the same versions again, and overtakes the witness with a few registrations |
| A hash of its predecessor in each change | To check an old version, the leader needs that version's hash, and so one per change. One rebalance makes many changes. A restore always starts a new leader, so one ID per leader proves the same |
| Admit the witness, and only stop re-creations | The tables reuse member IDs, and would destroy the replicas that the lost changes have added |
| Rebuild without an operator | It needs every broker or a declaration of its loss, as `recover --catalog` does |

So the witness gets no table and keeps serving. The restored catalog goes on repairing the groups of the brokers that it has admitted, and fences and re-creates nothing.

**The rebuild** cannot take the highest version. It takes the newest state that includes the one by which running brokers hold their replicas.
A first draft preferred the original timeline. That would discard days of work if a forgotten broker returned to a cluster that had been restored on purpose. So if both sides hold replicas, the command refuses, and names them.
The first run on real processes lost a retention rule: the rebuild still took the rules with the highest version, which were the restored catalog's. It now takes those of the chosen state.

A process that only the abandoned catalog knew, and that has no replica, joins the rebuilt one without a restart. It used to exit, which could have ended the new catalog's only voter.
