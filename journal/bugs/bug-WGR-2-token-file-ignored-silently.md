# WGR-2: a command silently ignores a `--token-file` of another subject

- **State:** fixed
- **Test:** `TestRefusedTokenFileIsReportedOnce` in `cmd/hivelane`
- **Change:** A command warns once, with both subjects, if its `--token-file` gets a token of another subject.

A regression of [APP-9](bug-APP-9-refresh-changes-subject.md), found by an independent model tester. `followTokenFile` discarded the new error, so the first sign was the old token's expiry. It now logs it.

`token_file_ignored_silently.py` and its control exit with 0.
