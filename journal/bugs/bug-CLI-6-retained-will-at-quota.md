# CLI-6: a retained will left the old status at the retained quota

- **State:** fixed
- **Test:** `TestRetainedWillReplacesTheStateOfAFullShard` in `internal/broker/topic`
- **Change:** A retained will may exceed a shard's retained limit by an eighth (2 MiB). Beyond that, it removes the topic's previous retained message. It needs `finalize`.

Found by an independent model tester: later subscribers got `online` for ever after the will `offline`.

## Cause

At the quota, the shard published the will without its retain flag and kept the previous retained message.

## Fix

A will can no longer be refused, so it has a reserve. If that is used up too, the topic has no retained message instead of a wrong one.

Reserving each will's size at its CONNECT was rejected: a full shard would then refuse connections, and most wills replace a message of about their size.

## Results

`retained_will_not_retained.py` and its control exit with 0.
