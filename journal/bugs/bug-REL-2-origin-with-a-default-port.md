# REL-2: a WebSocket origin with the scheme wss had no default port

- **State:** fixed
- **Test:** `TestUpgradeChecksPathHostOriginAndSubprotocol` in `internal/driver/eventloop`

An independent model tester read that an iOS library sends `Origin: wss://HOST` with `Host: HOST:443`, and got 403 for that request.

**Cause.** Origins are compared with their effective ports, but only `http` and `https` had a default.

**Fix.** `ws` and `wss` have theirs too. It has no cost.
