# part-2. The tutorial's client said "not booked" of an order that was booked

**How it showed.** A booked order was repeated while no majority could be reached.

**Cause.** `book/main.go`, in `docs/start.md`, reported a failed `Dial` as "not booked". Only the key's service can say that.

**Fix.** It prints "not known" there.

**Test.** `TestTheTutorialsClientDoesNotDenyAnOrderThatWasBooked` (`verify/docs`).

**Cost.** None.
