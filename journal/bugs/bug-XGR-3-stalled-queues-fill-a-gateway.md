# XGR-3: members with a slow gap notice fill their gateway

- **State:** fixed
- **Test:** `TestStalledQueuesShareAPartOfTheGatewaysMemory` in `internal/gateway/group`
- **Change:** The further queues behind slow calls and notices take at most 1/16 of a gateway's memory. No release had this bug.

It was found by an independent model tester: 55 members with notices of 8 s took a gateway of 256 MiB to 310 MiB, and it closed 26 connections.

**Cause.** The fix of [CON-8](bug-CON-8-waiting-shard-stops-its-member.md) gave every member up to 8 MiB more.

**Fix.** The members share one limit, and a serial worker gets nothing during its call.
