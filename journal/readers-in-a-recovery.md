# Readers in a recovery

## Problem

After a fault, many readers catch up at once, and share each queue equally. That starved a service beside readers of histories ([LIM-4](bugs/bug-LIM-4-bulk-readers-starve-a-failover.md)),
and multiplied the scans after a restart ([REG-2](bugs/bug-REG-2-feeds-of-inheriting-shards.md)). Unless a section says otherwise, three hosts and their clients shared three CPUs of a busy machine, without an optimization profile.

## Which catch-up goes first

| Option | Why |
|---|---|
| Resumes before histories and `earliest` reads | A reader of a long backlog resumes too. Not built |
| The youngest messages first | It needs a threshold, and a service that has passed it would never return. Not built |
| **Those that have advanced by less than four times their topic's new messages** | Chosen. It follows from four sequence numbers, costs a live message nothing, and the live traffic bounds the work that it prefers |

With that and a cache for live messages, the simulated service is at most 1.15 s behind beside 400 readers, and 0.9 s without any; it was 9.4 s. The two changes were measured only together.

## Feeds of a shard that still inherits

| Option | Why |
|---|---|
| Refuse the feed | Each refusal rotates the shard's source, and a second later all its feeds move back. [An earlier trial](many-groups.md#options) gained nothing |
| **Answer when the inheritance ends** | Chosen. The entry keeps the stated offset, so it takes no memory and no new frame |
