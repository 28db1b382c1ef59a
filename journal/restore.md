# A restore is an operation

## The problem

A restore was a flag that each broker applied to itself, followed by `recover --catalog`, which was built for brokers that are gone. Nothing knew which backup was being
restored, or who had its files. An independent model tester lost data in three ways, each with a healthy cluster afterwards: [OPE-1](bugs/bug-OPE-1-restore-skips-late-brokers.md),
[OPE-2](bugs/bug-OPE-2-short-restored-start-leaves-no-mark.md) and [OPE-3](bugs/bug-OPE-3-restore-mixes-files.md).

## The design

Every restore passes through one command, which sees all brokers before anything changes.

| Step | Rule |
|---|---|
| The start with `--restored` | It checks the files against the inventory, marks them, and only then replaces the identity. The directory has no vote, like a copy. |
| `recover --catalog` | All directories must be from one run, and some broker must have a file of each shard. |
| The rebuilt catalog | It has the inspected processes on record, waits for the files of each, and starts every shard as a loss. |

A directory's run is identified by the broker's own process ID in its summary of the catalog. The newest summary must have that same ID for the broker. A host that was
down during the shutdown passes, since nobody has seen a later process of it.

## Rejected options

These were rejected by argument.

| Option | Why not |
|---|---|
| An ID for each shutdown | Backups of the previous release have none, and a host that was down during the shutdown would look foreign |
| Let volume snapshots keep their votes | They would elect a leader and re-create shards before any check. One restored majority also undoes catalog changes unnoticed (ADM-3d) |
| Count any marked file as a loss for its shard | One copied directory, as after a change of disks, would turn a clean start into a loss. Only the explicit flag has that effect |
| A timeout for the inspected brokers | A broker that reports after the re-creation discards its files |

## The cost

A restore from volume snapshots has one more step. `--restored` that stays in a configuration file costs the broker its vote at each start, so a whole cluster then waits for
`recover --catalog`, where it used to report a loss to some readers only. `hivelane serve` passes the flag to no restarted node that has had an event loop.
