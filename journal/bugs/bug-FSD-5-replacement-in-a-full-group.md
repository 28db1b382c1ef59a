# FSD-5: a group of 512 refused the replacement of a member that had left

- **State:** fixed
- **Test:** `TestFullGroupAdmitsOnlyTheReplacementOfAMember` in `internal/gateway/group`
- **Change:** A join of a group that has 512 members is repeated for 1 s before it is refused, so the replacement of a member that has just left is admitted.

An independent model tester ended one of 512 members, waited for `Consume` and `Close`, and joined again. About half of 60 replacements got a final `ErrRateLimit`.

**Cause.** The gateway refused from its cached membership record, which it reads only every 100 ms at that size. Also, a leave is confirmed before the write that removes its entry.

**Fix.** The gateway repeats the write every 250 ms, which also refreshes the record, and refuses only after 1 s. Not counting the leaving entries would not help against an outdated record, and would remove the bound on its size.

**Cost.** The refusal of a 513th member takes 1 s and four more writes. An entry whose removal takes longer than that, such as a dead gateway's, counts as before.

**Measured.** In one run of the tester's case, none of 60 replacements was refused.
