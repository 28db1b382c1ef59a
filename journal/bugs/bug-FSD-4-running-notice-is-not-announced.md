# FSD-4: the shards of a running gap notice move without waiting for it

- **State:** fixed
- **Test:** `TestCallWithAGapNoticeAnnouncesItsShards` in `internal/sdk/clientcore`, and `TestMovedWorkerKeepsTheShardsOfItsGapNotice` in `internal/gateway/group`
- **Change:** See TRE-2c.

The rest of [TRE-2c](bug-TRE-2c-takeover-overlaps-a-running-call.md), found by an independent model tester: 3.6 s after a gateway's death, another member handled the messages behind a notice whose call still ran.

**Cause.** The SDK announced only the shards of messages. It now announces those of a notice too.

**Elsewhere.** A gateway that moved or interrupted a member stored no interrupted call for a notice, so the next holder did not look for an announcement. It now stores one.
