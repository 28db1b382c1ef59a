# K25: a peer certificate or a single token cannot be revoked

- **State:** no bug
- **Test:** None
- **Change:** None.

From the project's earlier records.

These are missing facilities that no promise names. A subject is banned (X9), a key is removed (X10, X11), and a leaked peer key is ended by a new CA. Keeping the keys through a provider's outage is itself promised, by X10.

An independent model reviewer checked this verdict against the code and the promises, and agreed.
