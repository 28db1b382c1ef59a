# Credentials that fail for a while, and acknowledged exports

## Token keys

A gateway answered every failed verification with "forbidden", which clients take as final. But an unknown key proves nothing while the
node's keys may be out of date.

| Option | Result |
|---|---|
| Keep keyfunc's refreshing client | Removed. It applies its rate limit's wait to the fetch too, so a provider slower than 1 s broke rotation. It also tells neither which key verified a token nor that a key was removed. jwkset still fetches and parses. |
| Treat every unknown key as transient | Not built. A client with a foreign token would retry forever without a clear error. |
| Final only after a fetch that started after the key was first seen | Chosen. Fetches are numbered: comparing times took a fetch of the same instant for a later one. |

A token waits for that fetch, so that a client that connects only once survives a rotation. At most 4 wait, because they hold
4 of the node's 16 offload goroutines, which tokens of known keys need too.

Ignoring an unverifiable refresh suits the native protocol, where a refresh has no answer. Applied to MQTT, it left the publish to
`$hivelane/token` without a PUBACK, so MQTT connections close with a transient status instead.

A rotation signs `client/token` with the previous key. With the new one, it would be refused until every node had the new key file.

## `sub --exec`

`sub --checkpoint | sink` saved what the pipe had taken, and lost 900 of 1,000 messages when the sink crashed. One process per batch makes
the exit code the acknowledgment. Time to drain 1,000,000 short messages of one topic over TLS, three alternating runs on a loaded VM:

| Form | Seconds |
|---|---|
| To a file, without `--exec` | 0.66, 0.59, 0.61 |
| `--exec cat`, 1,000 per batch | 5.7, 6.1, 5.5 |
| `--exec cat`, 10,000 per batch (chosen) | 0.91, 1.03, 0.90 |

A batch size that adapts to the run time was considered and not built: a command that is slow only to start would stay at small batches.
The checkpoint is saved once a second and not per batch, because a save is one replicated write per shard whose cursor moved.

## Unusable keys and claim names

jwkset's HTTP storage fails a whole fetch for one invalid key, such as an `x5t` in hexadecimal, so a key that was removed 70 s earlier still verified tokens.
Each key is now decoded by itself, from its public parameters only. A list of only unusable keys removes the previous ones; an empty list still counts as an
outage, because an error page can look like one. Keys have no age limit during an outage, which would make the provider's outage the cluster's. `status` reports it instead.

`encoding/json` matches struct fields in any letter case, so a custom claim `Sub` replaced `sub`. Claims are now selected from a map by their exact names.

## Wills under limits and bans

Connecting with a 60 kB will and closing, in a loop, published 44 MB in 10 s at a limit of 1 kB/s. The shard publishes a will, possibly after its gateway has died,
so the only certain time to charge it is the CONNECT. The same loop now publishes one will. A CONNECT may add to a debt of up to one second: otherwise another connection
that publishes at the limit would keep it out for good.

A gateway cannot cancel the will of a connection that has ended. So after a ban each shard's leader scans its records and cancels the subject's wills with an ordinary
record write. Replicating the bans in every shard would also stop a will that is due within that half second, but costs a copy of the list per shard.
