# WEB-7: the same search twice did not refresh the view

- **State:** fixed
- **Test:** `TestRepeatedSearchLoadsTheViewAgain` in `internal/node/admin`

Found by an independent model tester. The page loaded a view only at a change of the URL's fragment. A search for the current one now loads it too. The report's other half is [WEB-7b](bug-WEB-7b-gateway-calls-itself-down.md).
