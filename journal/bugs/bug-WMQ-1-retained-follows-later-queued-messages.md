# WMQ-1: a repeated SUBSCRIBE's retained message followed later queued messages

- **State:** fixed
- **Test:** `TestRepeatedSubscribeSendsTheRetainedMessageBeforeLaterQueuedOnes` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester. The client got `2, 3, 1` after the SUBACK.

[VSE-4](bug-VSE-4-retained-follows-queued-messages.md) covered only a retained message whose own live copy is queued. One that precedes the queued messages is now inserted before them.

**Scripts.** `retained_follows_queued_messages.py` and its control hold.
