# LIM-5: a start without one host fills the others

- **State:** fixed
- **Test:** `TestStartWithoutABrokerFillsNoOtherOne` in `internal/testing/sim`
- **Change:** A broker's report has the sizes of its archives and saved states.

Found by an independent model tester. Four hosts were at 66% of their memory, mostly with retained messages, and three started after a shutdown. They took every replica, passed 80% and refused all of 2,000 publishes, for good.

**Cause.** The placement took a new generation for empty, although it inherits the whole state.

**Fix.** A shard that starts from files, or still inherits, has the size of its saved state, with the archives that each member copies. A broker needs only what it does not hold already, so a late one gets its replicas back. If the third broker has no room, the generation starts with a majority. The limit is ignored only if not even a majority has room.

**Also fixed.** A restarted broker counted the messages of its files twice until it had read them. With `--save all` above 41% of the memory, its repair therefore waited for its disk.

**Cost.** Such shards stay under-replicated, and `status` reports `no_room`, as after that host's crash.
