# record-2201. After MySQL restarts, its service can be refused as unreachable for over five seconds

**Open.** Found by the repeated check of the promises. It has no marked test; that scenario shows it.

**How it showed.** The audit's `mysql-crashes`, with seed 4166388434, broke `fair-refusal` in both runs at `a7274e05`. `9d016a19` passed its one run. The server was short of CPU each time. No answer was wrong, and no lock late.

**Cause.** It has not been traced. Our guess is that the check of a store after its database's restart has become longer, by [open-1's fix](open-1-one-group-admitted-a-store.md).

**Not yet tried.** Run that seed on idle cores, at both commits.
