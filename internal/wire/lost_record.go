package wire

// RecordGetOrLoss is a RecordGet of a consumer group's record. Without a record, its status is StatusUnknown if the
// shard may have lost one that would not have expired yet.
const RecordGetOrLoss RecordOperation = 48
