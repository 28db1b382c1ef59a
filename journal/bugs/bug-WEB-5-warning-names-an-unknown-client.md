# WEB-5: a warning's name of a client did not find its closed connection

- **State:** fixed
- **Test:** `TestClosedConnectionIsFoundByTheLabelOfAProblem` in `internal/gateway`

Found by an independent model tester. A problem names a client by its name, subject and address together. The search accepted that label for open connections, and for closed ones only a name or a subject. It now accepts the label and the address for those too.
