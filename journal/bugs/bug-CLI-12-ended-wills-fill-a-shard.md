# CLI-12: the records of ended wills filled their shard

- **State:** fixed
- **Test:** `TestEndedWillsLeaveNoRecords` in `internal/gateway/mqtt`
- **Change:** A will that its connection publishes or cancels leaves no record, so short connections with a common will topic no longer block its shard's sessions. It works before `finalize`, and a published will costs one more write.

Found by an independent model tester: after about 49,450 short connections with one will topic, CONNECTs got no CONNACK, also those of other clients on that shard.

## Cause

An ended will left an empty record for 1 to 3 minutes, to stop a late copy of its creation. Those counted toward the shard's 50,000 records.

## Fix

The gateway deletes the record if the creation had only one copy. When the shard publishes a will itself, it keeps the record only until 45 s after the creation, once finalized. A
proposal is no longer repeated after a long pause of its gateway, which bounds that time. A delayed will that the next connection cancels still leaves a record for a minute.

## Results

`ended_wills_fill_shard.py` and its control exit with 0, after 52,000 connections in 87 s.
