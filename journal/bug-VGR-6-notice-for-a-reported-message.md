# VGR-6: a message that is removed during an interrupted call gives a false gap notice

- **State:** open
- **Test:** `TestLateAcknowledgmentCoversARemovedMessage` in `internal/gateway/group`
- **Known issue:** If a group's call outlasts its gateway's `--shutdown-timeout`, and one of its messages expires or is purged meanwhile, the group gets a gap notice for that handled message.

The rest of [K18](bug-K18-drain-timeout-repeats-call.md), found by an independent model tester. The call's 20 other messages were repeated too.

**Fixed part.** The notice discarded the late acknowledgment. The holder now keeps it, and passes the messages that are queued behind the notice. The test asserts that, and failed before.

**What remains.** A gap names a range of cursors, and a late acknowledgment names messages. To compare them, the lease would need the cursor after each delivery of the call. That was not tried.
