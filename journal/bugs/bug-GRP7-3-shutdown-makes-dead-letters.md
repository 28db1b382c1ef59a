# GRP7-3: a shutdown made dead letters of the messages that waited for a retry

- **State:** fixed
- **Test:** `TestDowntimeDoesNotAgeAFailedMessage` in `internal/testing/sim`

An independent model tester shut a cluster down for one window while 20 valid messages waited for their second attempt. All became dead letters. The fix of UNL-41 had caused that.

**Cause.** The gateway took the age from the timestamp, which includes the downtime.

**Fix.** A message is read again before it is given up. The answer from a shutdown's archive now has its age in log time, in a field that earlier gateways decode and ignore. That also ends the exception for a message that first fails after a long shutdown.

**Cost.** That age is an upper bound, so such a message is given up as much as 4% of the window earlier. Other archives give no age, since retention rules count the outage before them.
