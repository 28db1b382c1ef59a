# ZGR-5: a busy member never leaves an isolated ingress node

- **State:** fixed
- **Test:** `TestRunningCallDoesNotKeepAnIsolatedIngress` in `internal/sdk/clientcore`
- **Change:** See VPA-2b.

The rest of VPA-2b, found by an independent model tester with separate ingress and egress nodes.

**Cause.** A running call deferred every move. It now defers only one that would close the egress connection.
