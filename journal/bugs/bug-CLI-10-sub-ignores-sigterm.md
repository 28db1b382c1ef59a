# CLI-10: `sub` does not exit at SIGTERM while its stdout is blocked

- **State:** fixed
- **Test:** `TestSubAfterASignalWaitsOnlyForAStdoutThatIsRead` in `cmd/hivelane`
- **Change:** After a signal, `sub` exits with 1 within 10 s if nothing reads its stdout. A slow reader still gets every line and the cursor.

It was found by an independent model tester, first as a lead from the code and then with an unread pipe.

**Cause.** The handler held the printer's mutex in a blocked write, and the timeout applied only after that mutex. The last flush had none.

**Fix.** After a signal, the writer fails once stdout has accepted nothing for 5 s, which releases every wait. It writes 16 KiB at a time, so that a slow reader shows progress. No cursor is printed then, since it would cover unwritten lines.

**Scripts.** `sub_ignores_sigterm.py` and its control exit with 0.
