# COP-2: `WithLatest` started at the oldest survivor's last message

- **State:** fixed
- **Test:** `TestLatestReaderStartsAtTheNewestMessageOfAllSurvivors` in `internal/testing/sim`
- **Change:** After a loss beyond f with several survivors, `WithLatest` starts at the newest message that any of them has.

Found by an independent model tester, with two re-creations in one window, and with five replicas of which one survivor lagged. The subscriber also got the older messages after that start.

**Cause.** The read of the newest archived message shares its code with a resume, which keeps the answer with the lowest start, as the smallest loss.

**Fix.** Among archived answers, that read keeps the highest start.
