# STR-1: a copied `$origin` header drops another subject's message

- **State:** fixed
- **Test:** `TestCopiedOriginHeaderDropsNoMessage` in `internal/gateway/mqtt`
- **Change:** A No Local subscriber gets a message even if its publisher copied the subscriber's `$origin` header. Gateways remove that header from SDK publishes. It needs no `finalize`.

Found by an independent model tester. A service answered an MQTT client with the headers of its request, and the client got sequences 1 and 3 with no notice.

**Cause.** The gateway took `$origin` for proof that the subscriber had published the message, and the native protocol stored any header.

**Fix.** Native ingress removes the header rather than refusing the publish, since copying headers is plain use. A delivery is skipped only if the message's subject is the subscriber's too,
which covers stored messages and a client ID that was chosen for an equal hash. Without tokens there are no subjects, so a copy that a gateway of the previous release accepts is still skipped.

**Elsewhere.** A dead letter no longer copies `$origin`. MQTT user properties with that name were already escaped, and HTTP forwards three fixed fields. See also [STR-4](bug-STR-4-forged-fencing-token.md) and [K22](bug-K22-forged-dead-letter.md).

**Scripts.** `copied_origin_header_drops_message.py` and its control hold.

**Cost.** One more pass over the headers of a native publish; not measured.
