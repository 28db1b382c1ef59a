# UNL-32: `purge` and `ban` exited with 0 although a node lacked the change

- **State:** fixed
- **Test:** `TestUnconfirmedPurgeOrBanFails` in `cmd/hivelane`; `TestBanNamesTheNodesThatLackIt` in `internal/catalog`

An independent model reviewer found it among the limits that only the manual and the journal listed. `purge` printed "Purged" beside a warning that a broker had not confirmed it, or that the catalog had not recorded it. `ban` waited only for the gateways' sessions with a new leader, and succeeded without them too. After an overload, a gateway can get a ban 16 s later.

**Fix.** Each node's heartbeat has the version of its bans. The leader waits up to 5 s for every broker and listed gateway, and names the others. Both commands then exit with 1, and say what is in force. A node of peer protocol 6 confirms nothing, so its open session counts, as before.

**Cost.** Both fail while a node is dead, although the change is stored: nobody can tell it from one that is cut off. An unreachable broker delays a purge by 5 s instead of 2 s, so that a busy one fails none. Each ban costs one more heartbeat per node.

The wills are [UNL-32b](bug-UNL-32b-will-follows-a-ban-after-an-outage.md).
