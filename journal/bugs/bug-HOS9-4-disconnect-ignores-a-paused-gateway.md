# HOS9-4: `disconnect` and `clients` exited with 0 beside a paused gateway

- **State:** fixed
- **Test:** `TestClientsNameAnUnreachableGatewayUnlessItIsDead` in `internal/node/admin`

Found by an independent model tester. A host was paused for 1 s or more. Both commands succeeded, and the subject's connection worked after the pause.

**Cause.** A node that neither the catalog nor the call reached was taken for dead.

**Fix.** Such a node counts as dead only if its address refuses the call, or it has been declared lost.

**Cost.** While a machine that is off stays listed, the commands that ask all gateways print the others' results and name it as unanswered.
