# FLD-4: `sub --json` corrupts binary headers

- **State:** fixed
- **Test:** `TestPubAndSub` in `cmd/hivelane`
- **Change:** `sub --json`, `--exec` and `retained --json` no longer replace invalid bytes in headers. `headers` omits a header that is not UTF-8, and the new `headers_base64` then has all of them; read that for binary Correlation Data.

Found by an independent model tester. The Correlation Data 200 and 201 both printed as the same text with U+FFFD.

**Cause.** The line's encoder replaced invalid UTF-8.

**Fix.** A Base64 form, as for payloads. It lists every header, which keeps the order of repeated names, and `headers` keeps the text ones for existing readers.

**Elsewhere.** All three commands share the encoder. The other replacements of invalid UTF-8 are previews and labels for operators.

**Scripts.** `json_corrupts_binary_headers.py` and its control hold.
