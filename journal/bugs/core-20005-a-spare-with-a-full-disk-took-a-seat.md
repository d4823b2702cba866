# core-20005. A spare whose disk was full was given a seat, and then exited

**Fixed.** No answer was wrong.

**How it showed.** The search of the core at `aeb32630` filled a waiting spare's volume, and killed a member. The spare was given the seat, and exited with "no space left on device".
With zones and a supervisor it was worse. To even out the zones, the group kept taking the seat from a healthy machine and giving it to the full one: seven times in a minute.

**Cause.** A waiting spare wrote nothing, so it offered itself whatever its disk could do. And `Run` returned any error from taking the seat, where a member tries its disk again.

**Fix.** A spare writes and syncs its `seat` file every two seconds, and checks that it has a member's reserve of space. While either fails or hangs it makes no offer, so it is given no seat, and is not ready.
If the disk fails while it takes a seat, it goes back to waiting and takes the seat when it can. That write also saves the news of a lost seat, so a full disk no longer ends the process then.

**Cost.** Two syncs every two seconds on a waiting spare. One whose disk works, with under 256 MiB or a tenth of the volume free, no longer takes a seat. No format changes.
A disk that fails in the last five seconds before a seat is given can still get it. The group then gives it to the next spare, as after any silence.

**Test.** `TestASpareWhoseDiskIsFullTakesNoSeatUntilItHasRoom` (`cmd/keelwright`) failed before. It fills the disk first for every file, and then only for a member's.
