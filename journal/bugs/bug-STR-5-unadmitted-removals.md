# STR-5: removals of retained messages bypassed admission

- **State:** fixed
- **Test:** `TestRemovalsAboveTheShareStoreNoMoreThanTheyFree` in `internal/broker`
- **Change:** The removal of a retained message passes every limit unless its headers are larger than what it frees; it then counts as a publish.

Found by an independent model tester at 8b2de0e. 12,000 removals with 30 KiB of properties took brokers of 128 MiB to 400 MiB.

**Cause.** The demand of a removal was 0, although it is stored with its headers.

**Fix.** A removal is exempt if its headers fit in the charge of the message that it removes. Dropping the headers was rejected, since it would deliver another message than
was acknowledged. The report's two other cases are closed too: only one removal of a message is exempt at a time, and from 88% of the limit a heavy principal's
records no longer grow to the next KiB for free. All of this is the leader's admission, so no version gates it.

**Cost.** X15 says that a removal always passes, and X19 bounds the memory. Both cannot hold for a removal that stores more than it frees, and the fix keeps X19. The same removal without its headers passes.

`retained_removals_exceed_memory.py` exits with 0 at 177 MiB, against 176 MiB in its control.
