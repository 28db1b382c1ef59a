# UNL-29b: a ClientHello without a certificate holds one of the catalog's slots

- **State:** open
- **Test:** `TestDialerWithoutACertificateHoldsNoCatalogSlot` in `internal/driver/eventloop`
- **Known issue:** Anyone who reaches a peer port can hold one of its 4 to 32 slots for catalog requests for 0.5 s with a ClientHello. Nodes' requests are refused while all are held.

An independent model reviewer found it among the limits that only the manual and the journal listed.

**Cause.** A request is [admitted at its ClientHello](../catalog-overload.md), so that a refusal costs no cryptography. The dialer's certificate comes later.

**Untried.** A slot could be free while the node waits for the dialer. That also lifts the bound on handshakes whenever dialers are slow, which is when a large cluster needs it, so only a fleet could clear the change.
A shorter `maxCallerDelay` would only raise the rate that an attacker needs.
