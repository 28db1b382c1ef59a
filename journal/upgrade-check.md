# An independent check of the upgrade from d4d5e483

A model that wrote none of the code followed the manual on real processes, on 3 or 4 CPUs. It found no loss. It found and
fixed three wrong answers: [UPG-2](bugs/bug-UPG-2-saved-messages-are-counted-twice.md),
[UPG-3](bugs/bug-UPG-3-expired-redelivery-gives-other-groups-a-gap.md) and
[UPG-4](bugs/bug-UPG-4-two-leaders-count-a-backlog-twice.md). The first two showed only after a `shutdown`.

## Method

A cluster of d4d5e483 takes about 500 publishes/s. It upgrades, rolls back, upgrades, finalizes, shuts down, starts, and
restarts each host. Kills, pauses and partitions of f hosts occur while it is mixed, and as `finalize` commits.

Each stage checks the messages, retained messages, cursors, checkpoints, sessions, wills, groups, dead letters, rules,
purges, bans and idempotency keys of the earlier ones. Some consumers stay connected. Others are offline from the release
until each stage, or from each stage until the end. UPG-3 needed a window of 50 s and a group that stayed offline.

## Results

| Case | Runs | Result |
|---|---|---|
| All stages: TLS and tokens, five replicas, a window of 50 s, or the new SDK with 1,024 shards | 13 | UPG-2 and UPG-3. The 9 runs after their fixes had no violation |
| Without the rollback: up to 40 more groups, 900 clients with wills, or a gateway of the release that is paused during `finalize` | 11 | UPG-4 |
| Data directories of the formats 1 to 4, taken through each later release | 3 of each | Messages, retained messages, rules and bans were kept. This release refuses the formats 1 to 3, and changes no file |
| The release's flags, exit codes, JSON fields, metrics, examples, recipe and deployment settings | 3 | Only the default of `--shutdown-timeout` differs |
| The release's examples and the Go blocks of its manual, with the new SDK | | They compile. `apidiff` reports only that a `GroupMember` value is no longer comparable; the SDK returns pointers |
| The release's tests of the SDK, the commands, HTTP, MQTT and the dispatcher, with the new binary as their nodes | 1 | Two fail as they should: the limit of checkpoints is now per shard, and one upgrades from 8b2de0e. Many others start no node |

As a control, a run rewound consumers, removed a rule and a ban, and then killed all hosts of the release. 31 of the
checker's rules failed. Those for repeats at QoS 2, fencing tokens, positions, headers and repeated wills have no control.

## Wrong guesses, and what was not checked

- The checker first expected a rule's 5 s to pass during a shutdown, which does not count toward a retention.
- It took its estimate of a new subscription's start for received messages, and so reported three repeats at QoS 2.
- This checker judges no pause. An earlier one ran three times through the same upgrade, and no SDK subscriber paused for
  2 s. Groups with changing members paused for about 3 s at kills, once also after `finalize`, with the
  released SDK and MQTT members. The next section has the cause.
- Not checked: faults beyond f while mixed, full memory, large data, WebSocket, `--save all` and `--save off`.

## The pauses of groups with changing members

They are the remaining case of [K51](bugs/bug-K51-dead-gateway-holds-leases.md): an MQTT member has
[3 s to reconnect](../docs/groups.md) after its gateway's failure, and the checker's member never does. It joins under a
new client ID. Its topics move after those 3 s. `TestTopicsOfAnMQTTMemberMoveAfterItsReconnectTimeout` asserts that.

The three runs had kept no record of events. So a second model ran the same checker twice with the released SDK, on a
cluster of this release alone, and killed 21 hosts in each run:

| On the killed host | Kills | Pauses over 2 s |
|---|---|---|
| An MQTT member that was receiving | 7 | 7, of 2.9 to 3.1 s |
| An MQTT member whose deliveries had ended, presumably by its UNSUBSCRIBE | 2 | 0 |
| No MQTT member | 33 | 0 |

Of the 368 paused topics, 325 had last gone to that MQTT member. The others had gone to an SDK member that left within
0.5 s of the kill, so they had presumably passed to it. The group of only SDK members paused for at most 0.34 s.

Before `finalize`, any member of a failed gateway can take 3 s, so the pauses in the mixed cluster need no MQTT member.
Those were not repeated.

The first of the two runs also reported a missing will. Its gateway was killed 14 s before the last delivery. A change of
the shard's leader restarts a will's 10 s, and with a kill every 5 s the other 25 such wills took 10 to 21 s. The second
run waited 25 s longer at its end, and missed none. That the one will would have followed is inferred.
