# K24: no limit applies per address

- **State:** no bug
- **Test:** None
- **Change:** None.

From the project's earlier records.

It is a missing facility that no promise names. X17 says that new clients are closed at the connection limit while the peer and admin ports work, and X18 that a connection without a token ends after at most 20 s.
X14 concerns principals, which a connection without a valid token does not have. Phones share the addresses of carriers and of the load balancer, so a default limit per address would refuse legitimate clients.
Without tokens, a series of clients can fill the brokers. X14 allows that: all publishes are refused from 80% of the memory.
[Security](../../docs/security.md#what-is-not-protected) names the load balancer as the place for it, and now lists both cases as exceptions to X14.

An independent model reviewer checked this verdict against the code and the promises, and agreed.
