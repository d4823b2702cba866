# core-4401. An even group gives an absent member's seat to a disk that it lost long ago

**Fixed.** Found by the simulator, in seeds 13000000019 and 13000000064. It was never shown on real processes.

**How it showed.** A group gave up 36 or 64 epochs as lost, with no more bad disks than it may have. Such epochs never close. No answer had been wrong when the runs ended.

**Cause.** `ofLatestDisks` (`acceptor/mint.go`) took the order in which an acceptor heard of the series for the order of a member's disks. An emptied acceptor can hear of a new series before the catalogs bring the old ones. In seed 13000000064, with four acceptors:

1. A loses its disk and catches up. Then C does, and so takes A's first disk for a later one than its present disk.
2. B goes back to a copy from before A's loss, and says that it last saw that first disk.
3. C cannot reach A, and opens a series that names that disk. So A, which is whole, abstains in it.
4. B goes back again before the series closes. Two of four now count as lost, which is for good.

In the other seed, too, a new series names a disk that its member had lost before it last caught up.

Seed 13000000246 at `11818bf8` shows that a plain restart is enough to spoil that order. After its replay, acceptor 3 had acceptor 2's present disk first in its series, and the disk before that 21st, so it took the earlier one for the later. A peer reported that disk, just after acceptor 1 had gone back in time.
The next series named it. Acceptor 4 was then emptied and acceptor 1 went back again, so three of six counted as lost, and 32 epochs were given up. The seed passes now only because its schedule has moved.

**How often.** At `96c2511a`, 6 of the 4,500 seeds from 10064000000 fail so: 10064000175, 10064001330, 10064002848, 10064002869, 10064002941 and 10064003205.
So do 5 of the 2,000 from 11064000000: 11064000176, 11064000335, 11064000781, 11064000895 and 11064001838. In each, every series that was given up names a disk that its member had lost before the series opened.
We did not trace why each opener chose that disk, so some may be what is left of [open-18](open-18-a-series-names-a-dead-disk.md).

**It seems to come from `ad32c00e`,** the fix of open-18. With the call of `ofLatestDisks` taken out of `24b31715`, none of those 2,000 seeds failed. That is one sample. The older rule has open-18's fault, and there was no time to check a return to it.

**What it costs.** We ran the eleven seeds on, with this one check turned off. None lost a confirmed outcome or gave a wrong answer. In 11064000781 and 11064000895 a store still held a part of such an epoch, and so its locks, a minute later, when the run ended.
In 10064000175 and 10064002848 the run ended because the epoch was never dropped. The other seven passed.

**Fix.** Two rules in `acceptor/mint.go`. A disk that only closed series name ranks last. And what a disk that is known to be old recalls of an absent member counts only if nobody else recalls anything.

The first rule alone left two of 14 failing seeds, which are the 13 above and 11077000095. In 13000000019 and 10064002941 the opener had just been emptied. An old disk's catalog brought it the dead disk's series, which looked open until it had copied their lists, and that one peer outranked two that knew better.
With both rules on `3970b333`, and no other change, all 14 pass.

We also had the simulator score other rules, at each opening where the reports differed and one of them was right. This counts the wrong choices for a member whose disk was sound.

| rule | in those 14 seeds, of 87 | in 401 seeds from 10064000000, of 24 |
| --- | --: | --: |
| The order of hearing, as before | 26 | 7 |
| Closed series last | 3 | 0 |
| Old disks last | 2 | 1 |
| Both, as chosen | 0 | 0 |
| The commonest disk, as before `ad32c00e` | 0 | 0 |

The last looks as good, but for a member that had only just lost its disk it was wrong in 297 of 644 openings of the second sample. The chosen rule was wrong in 67, and the earlier one in 51.

**Test.** `TestASeatGoesToNoDiskThatIsLongGone` (`internal/protocol/acceptor`) forces the order of hearing, for each rule. It replaces the test that ran two seeds, whose histories move with every change.

**What is left** is [open-18](open-18-a-series-names-a-dead-disk.md): the choice is still a guess, since no record says which disk has a seat.
