# KIT-7: the documents describe a checkpoint with `WithCursor`

- **State:** fixed
- **Test:** `TestOnlyAnExplicitCursorMovesACheckpointBack` in `client`
- **Change:** See CON-10. No release had this error.

Found by an independent model tester. `Subscribe` rejects that combination, so its description and its unreachable code are removed. No behavior changes.
