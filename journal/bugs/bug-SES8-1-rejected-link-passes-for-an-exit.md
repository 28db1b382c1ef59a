# SES8-1: one rejected link passed for a gateway's exit

- **State:** fixed
- **Test:** `TestRejectedLinksProveNoExit` in `internal/peer/link`

Found by an independent model tester, in the fix of [PRF-1](bug-PRF-1-reconnect-waits-for-a-dead-gateway.md). No release had it.
A firewall answered with resets between one broker and a running gateway for 1.5 s. For 30 s, takeovers then gave 2 to 12 wills after 300 DISCONNECTs, repeated 600 of 600 acknowledged messages, and left both connections open for up to 3.9 s.

**Cause.** One broker's closed link and refused dial were the whole proof, although the others were linked with the gateway. Nothing revoked it.

**Fix.** The asked broker collects the same evidence from every broker that it is linked with (`peer/link/exit_arbiter.go`). A new link with any of them revokes the proof (`TestNewLinkWithAnyBrokerRevokesAnExitProof`). [The exit proof](../exit-proof.md) has the design.

**Cost.** The first proof of an exit takes two more round trips, and waits for the slowest linked broker. A linked broker of 9bf675b9 prevents it. Until then, takeovers send their notices. The simulator's reconnects after a kill take 4.6 entries on average, before and after, and three once the proof is there.

**Limit.** A gateway whose traffic with all brokers is rejected counts as exited until it has a link again. The manual says so.
