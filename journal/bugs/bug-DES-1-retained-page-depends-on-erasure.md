# DES-1: a page of retained messages depended on how far a replica had erased

- **State:** fixed
- **Test:** `TestRestoredReplicasApplyIdentically` in `internal/broker/topic`
- **Change:** A wildcard subscription gets a retained message whose stored copy a retention rule has removed, from every replica. It needs `finalize`.

Found by an independent model tester. Its differential test found two replicas with equal snapshots and different answers.

A page omits a retained message that the stream will deliver, and followed the stream's back links to find out. A replica that had erased the copy listed the message. One that had not omitted
it, although a scan reports that copy as a gap.

The page now treats everything before the topic's removed offset as not delivered, and reads none of it. Before the fix, 3 of the test's 24 seeds failed this way. It was not run on real processes.
