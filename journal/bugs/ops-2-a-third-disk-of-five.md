# ops-2. In a group of five, `replace` gave away a third disk

**How it showed.** Two machines were being replaced, and only one new one ran. A third `replace` was accepted, and a told commit became unknown for good.

**Cause.** Only members that answered and said that they were recovering counted as bad disks.

**Fix.** Every other member counts, unless it serves and has caught up (`planReplacement`).

**Tests.** `TestAThirdOfFiveIsNotReplacedWhileTwoHaveYetToCatchUp` (`cmd/keelwright`).

**Cost.** A member that is merely down now counts against a replacement too.
