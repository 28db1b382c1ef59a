# FSD-7: the presence recipe lacked the step after a ban

- **State:** no bug
- **Test:** None
- **Change:** The presence recipe says to remove a banned driver's status.

An independent model tester saw a banned driver stay `online`. Promises X9 and M18 require that a ban cancels the subject's wills, so nothing removes its retained status, and the tester agreed that the brokers behave as documented.
The recipe now has the command that removes it.
