# CON-1: beside a hung node, `group seek --to DURATION` skips messages of that time

- **State:** fixed
- **Test:** `TestSeekCountsTheSearchForAGateway` in `internal/node/admin`
- **Change:** The duration of `group seek` counts from the start of the command, also if a hung node delays it.

It was found by an independent model tester: with one paused broker, `--to 8s` skipped all 364 messages of those 8 s and exited with 0.

**Cause.** The duration counted from its arrival at a gateway, after up to 14 s in the search for the group and for that gateway.

**Fix.** The forwarding node adds that time. The command adds that of its own search among the addresses of `--admin`.
