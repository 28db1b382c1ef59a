# CORE-5: a purge ended the epoch of idle topics

- **State:** fixed
- **Test:** `TestPurgeKeepsTheEpochAndThePinOfTopicsWithoutMessages` in `internal/broker/topic`
- **Change:** A purge no longer gives a false `expired` notice to a subscriber or a pinned session that returns to a topic without messages. It needs `finalize`, and a purge no longer frees the records of such topics early.

Found by an independent model tester.

A subscriber that returned 27 s into a window of 60 s got a notice, although its topic never had a message. A purge cut the life of idle topics to a fifth of the window, which protected only connected subscribers.
It also overrode a session's pin.

A record's expiry is already the shortest that keeps the window after its last subscriber, so version 5 does not shorten it at all. The records of a client that subscribed to too many topics
now stay for up to 1.4 windows, charged to that client.

`purge_ends_idle_epoch.sh` and its control exit with 0.
