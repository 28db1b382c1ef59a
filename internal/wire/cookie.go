package wire

// CookieAnswerLocally is a flag in the cookie of a gateway's proposal, which the log entry keeps. The
// replica on the gateway's host then sends the Result, instead of the first commit point. The Result
// echoes the flag, unless the leader has cleared it because it applies no entries for a while.
const CookieAnswerLocally uint64 = 1 << 63
