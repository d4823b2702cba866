# user-1005. A Go service refused a joined path with a bar or a caret

**Fixed.** The trial of the guides as a new user found it. Every such call from TypeScript got a 403.

**Cause.** The service escaped the path afresh, and the caller had signed what it sent.

**Fix.** The service takes the target as it came.

**Test.** `TestATicketIsCheckedAgainstThePathAsItWasSent`.

**Cost.** None.
