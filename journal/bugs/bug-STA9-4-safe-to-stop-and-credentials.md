# STA9-4: `safe-to-stop` was wrong about credentials in both directions

- **State:** fixed
- **Test:** `TestOnlyTheServerLeafExpiryIsARestartError` in `internal/node`

An independent model tester found both cases.

**a.** An expired cross-signed root in the server chain refused every stop. The report used the earliest expiry of the chain, while a start refuses only an expired leaf. It now uses the leaf's.
`status` still warns of the expired issuer.

**b.** After `cp -r secrets/node DIRECTORY`, the host was safe to stop, and its next start failed on the subdirectory `node`. Only the start had that check.
`CheckFiles` now repeats it, separately from the reload of the files, which goes on. `TestNestedNodeDirectoryIsReportedUntilItIsRemoved` in `internal/auth` shows it.

**Cost.** One failed `open` for each report of a node.
