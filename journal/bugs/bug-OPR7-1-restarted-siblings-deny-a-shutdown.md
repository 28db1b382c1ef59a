# OPR7-1: the restarted brokers of one host told each other that no shutdown was running

- **State:** fixed
- **Test:** `TestRestartedSiblingDoesNotDenyAShutdown` in `internal/catalog`

An independent model tester repeated SAV7-2 with two brokers per host, and lost 11 of 48 sessions again. The restarted host also admitted clients. A starting node believed the
first broker that answered, and that was its sibling.

A denial now counts only from another machine. If none answers within 1 s, the node starts as before. By the code, two hosts that both restart during one drain can still
mislead each other; that was not run.
