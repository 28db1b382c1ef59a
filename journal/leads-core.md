# Leads on the brokers, the catalog and the operator's tools

Independent model testers of 8b2de0e listed these leads without a reproduction. The others of their reports are in the bugs' own files. Each run used real processes.

| Lead | Result |
|---|---|
| New readers skip the messages that survived a re-creation, and their only broker may stop | Reproduced: [OPS-7b](bugs/bug-OPS-7b-new-readers-skip-archives.md) |
| A host that restarts on a full disk stays unready | Reproduced: [OPS-12](bugs/bug-OPS-12-failed-disk-fails-readyz.md) |
| A new gateway waits over 4 s for a gap notice | Reproduced: [OPS-13](bugs/bug-OPS-13-resume-waits-for-restarted-survivor.md) |
| A gateway exceeds its memory bound by 4 MiB | Reproduced: [STR-12](bugs/bug-STR-12-garbage-exceeds-gateway-memory.md) |
| After a crash of all hosts, a group's notice names one shard and follows new messages | Reproduced: [GRP-L2](bugs/bug-GRP-L2-messages-before-the-notice.md) |
| `finalize` while a broker's disk is full | No bug in one run. The previous release then exited on that host, and none of 4,448 messages was missing. |
| The watchdog kills a broker during another host's stop | No bug in one run, with SIGTERM 29.5 s into the hang. Nothing was killed, and all 800 messages stayed. |
| After a restore of all directories, a running gateway has a newer list of brokers | With copied directories and `recover --catalog`, no bug in one run. With files that were restored in place, a broker that joined later stayed isolated, as `status` reported. Every publish was acknowledged. Restores are unsupported, so this is not fixed. |
| A drain of over 60,000 clients outlasts a stop's reservation | Not run. Since [OPS-1](bugs/bug-OPS-1-stop-admits-second-host.md), a host counts as stopped until its exit. |
| A host of 4feb343 does not wait after SIGTERM | Not run. That release cannot share a cluster with this one. |
| One subject's topics end new pins for all | The limit of [K19](bugs/bug-K19-false-gap-notices.md) |
| A slow client makes brokers repeat large retained pages | Not run. It concerns only traffic, which [STR-2](bugs/bug-STR-2-large-answers.md) bounds. |

A tester of the upgrade added these.

| Lead | Result |
|---|---|
| A draining host loses its vote while it has replicas | Reproduced: [OPS-14](bugs/bug-OPS-14-blocked-drain-takes-a-vote.md) |
| The first admin command fails with 503 while the catalog leader's disk hangs | Not changed. A command waits 5 s for a leader, and a disk counts as failed after 5 s. The error is true, and the command can be repeated. |
| After a re-creation, a new group gets a message before its notice | [OPS-7b](bugs/bug-OPS-7b-new-readers-skip-archives.md) and [GRP-L2](bugs/bug-GRP-L2-messages-before-the-notice.md) |
