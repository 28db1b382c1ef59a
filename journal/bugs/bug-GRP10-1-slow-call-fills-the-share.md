# GRP10-1: beside other groups' backlogs, one slow call stops a member's other topics

- **State:** fixed
- **Test:** `TestSlowCallStopsNoOtherTopicWithoutAShare` in `internal/gateway/group`

An independent model tester found it on real processes. While 100 other groups had a backlog on a gateway with `--memory-limit 256MiB`, one call of 20 s stopped all other topics of a member for 18.6 s. With a retention of 10 s, about 8,000 of 26,000 messages expired. The fix of [LIM10-2](bug-LIM10-2-read-ahead-evicts-healthy-workers.md) caused it, so no release has it.

**Cause.** The member's share of the read-ahead counted its delivery records. Those of acknowledged deliveries stay until every earlier one has its result, so only the slow call could free them.

**Fix.** The share counts only queued messages and the strands that wait for a call. It does not apply while a call is free and no topic waits for one.

**Cost.** [LIM10-2b](bug-LIM10-2b-starved-members-exceed-the-share.md).
