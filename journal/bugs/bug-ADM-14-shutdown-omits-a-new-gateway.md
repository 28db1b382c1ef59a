# ADM-14: `shutdown` omitted a gateway that had just started

- **State:** fixed
- **Test:** `TestShutdownEndsAGatewayThatTheCatalogListsLate` in `internal/node/admin`
- **Change:** The command lists the nodes again before it tells them to exit.

`TestHistoryReadsEarlierGenerations` failed once on a busy machine, because its gateway kept running. That gateway had joined 0.2 s before the command, and got none of its steps.

**Cause,** from the logs and by reading. A gateway serves clients before it has a session with the catalog's leader, and only that session lists it. The command listed the nodes once, at its start.

A gateway that has no session until the saves end is still omitted, like one that is cut off. It keeps running without brokers.
