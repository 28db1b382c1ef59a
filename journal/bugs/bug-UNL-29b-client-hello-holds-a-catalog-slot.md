# UNL-29b: a ClientHello without a certificate holds one of the catalog's slots

- **State:** fixed
- **Test:** `TestDialerWithoutACertificateHoldsNoCatalogSlot` and `TestPortKnowsANodeWithAnotherKeyAfterOneHandshake` in `internal/driver/eventloop`

An independent model reviewer found it among the limits that only the manual and the journal listed. Anyone who reached a peer port could hold its 4 to 32 slots for 0.5 s each, and nodes' requests were then refused. Links had the same fault.

**Cause.** A request is [admitted at its ClientHello](../catalog-overload.md), so that a refusal costs no cryptography. The dialer's certificate comes later.

**Fix.** A node adds a second ALPN name to its ClientHello, which is a keyed hash under its private key (`hello_token.go`). A port knows its own key's, and learns the others' from their first handshake. All other dialers get separate slots.

**Rejected.** A slot that is free while the node waits for the dialer lifts the bound on handshakes whenever dialers are slow. A shorter `maxCallerDelay` only raises the rate that an attacker needs.

**Cost.** Where nodes have different keys, a node's first handshake with a port shares the slots of the unknown dialers, and the bound is doubled until all are known. The generated credentials have one key.
Whoever reads the nodes' traffic can copy the name. A flood of ClientHellos still takes CPU time.

The doubled bound showed in `TestCatalogRequestPassesABurstOfLinkHandshakes`, which failed once on an overloaded machine. Its fixture had removed the port's key in order to slow the handshakes, so the port knew no dialer.
A voter's dial behind the burst then took up to 380 ms instead of 145, in 12 runs each. The fixture now keeps the key, which restores the test's scenario with the same limits.
