# LOG-1: a resumed wildcard got a live message again as a retained one

- **State:** fixed
- **Test:** `TestResumedWildcardRepeatsNoLiveMessageAsRetained` in `internal/gateway/mqtt`
- **Change:** See SES-8.

Found by an independent model tester. It is [SES-8](bug-SES-8-live-message-repeated-as-retained.md), which another had found at the same time.

**Scripts.** `log1_retained_repeats_after_resume.py` and its control hold.
