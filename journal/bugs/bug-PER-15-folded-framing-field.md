# PER-15: an indented Content-Length publishes an empty body

- **State:** fixed
- **Test:** `TestRequestFraming` in `internal/gateway/httppublish`
- **Change:** An HTTP publish whose `Content-Length` or `Transfer-Encoding` line is indented gets 400, instead of publishing an empty message.

Found by an independent model tester.

**Cause.** net/http appends an indented line to the preceding value, as RFC 9112, section 5.2 permits. The request then has no body, although its sender or a proxy can see one.

**Fix.** `checkFraming` refuses those two fields in a folded line. Other folded values are still accepted.
