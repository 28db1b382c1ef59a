# HOS9-2: the memory holder kept the binary busy after a planned exit

- **State:** fixed
- **Test:** `TestMemoryHolderEndsBeforeAPlannedExit` in `internal/node/supervisor`

Found by an independent model tester. After the exit of `hivelane node`, `cp` onto its binary failed with "Text file busy". The fix of UNL-49 had given such a node a holder.

**Cause.** The holder maps the executable, and outlived every exit by 0.1 s or more.

**Fix.** A node that stops without an error ends its holder and waits for it. [HOS9-2b](bug-HOS9-2b-binary-is-busy-after-a-crash.md) remains.

**Cost.** That exit includes the release of the memory, 150 ms per GB.
