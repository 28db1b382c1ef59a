# Who decides a will

## Problem

Four scripts showed wills that were false or late: after a DISCONNECT to a paused gateway (40 of 40), after a pause of 9 s (34 to 47 of 100), during a rolling restart (56 s instead of 11 s),
and after a power cut (20 of 200). Each time, a node decided a will from what it happened to remember: a timeout, the current term, or a record on another shard.

## Design

Each fact is taken from the one place that has it.

| Fact | Who has it | Mechanism |
|---|---|---|
| How a connection ended | Its gateway | A takeover without a release leaves the will *undecided*. Its gateway can still cancel it for 5 s, or until the next connection publishes (`earlier_wills.go`) |
| Whether the last state is stored | The same gateway | A DISCONNECT cancels the will only after the publishes to its topic |
| Which wills of a session exist | The will's shard | The creation of a will returns the earlier ones |
| Since when a gateway is silent | The shard's log | The leader stores the overdue gateways in a record, and the next one continues their silence (`broker/holders.go`) |

## Options

None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| What ends an undecided will | The next connection's first publish to any topic, or 5 s | Only a publish to the will's topic, checked by the shard. After each kill, a will would then follow an "online" on another topic, and mark a connected phone as offline. Dropping the will instead: each kill would lose wills. Waiting longer before the CONNACK or that publish: each kill would add that time to the pause |
| How long a hold lasts | 10 s from the first missed keepalive | 1.5 client keepalives. Without a proof of death, a dead gateway's wills would take 90 s at a keepalive of 60 s |
| Where the silences are | An ordinary record | A field of the leadership transfer, which a crash skips. The followers' memory, which a rolling restart erases. A new command, which needs a snapshot section |
| Who settles an orphan | The handshake | The shard, at the creation. A handshake that then fails would leave no will at all |

A proof of death would remove two compromises. The will of a gateway that is known to be dead is due at once, which is the last case of `settleStoredWills`.
Any other gateway is then probably alive, so its holds can last longer, and the first publish can wait for its verdict.
