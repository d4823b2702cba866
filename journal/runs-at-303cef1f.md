# Every run of `303cef1f`

These are the runs behind [the results](../docs/results.md), with the warm-ups. None is left out.
They ran on 32-core AMD EPYC virtual machines that did nothing else, with Go 1.26.8. Each section had a fresh machine, unless it says otherwise.
*New* is `303cef1f`, *old* is `3970b333`, and *first* is `8ec046cd`. In each round the earlier build ran first. [`scripts/bench`](../scripts/bench) defines the loads.

*Stolen* is the time that the host kept from a run, from `/proc/stat`, as a share of the CPU time used. ∞ means that too many bookings failed for that percentile to exist.
Times are in ms. CPU and packets are for one booking offered. The worst second is the highest p99 of any second, and the gap the longest time with no commit, among bookings that touch no service under a fault. Memory is the most that an acceptor used.

## The main job

A run lasted 40 s, and a warm-up 4. The seed was 700 plus the round.

| load | round | build | failed | offered | p50 | p99 | CPU, µs | packets | worst second | gap | settling | memory, MB | violations | stolen, % | failures |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `harborline` | warm-up | old | 0 | 120,039 | 16.9 | 78.9 | 785 | 7.2 | 96.2 | 15 | 798 | 317 | 0 | 0.8 |  |
| `harborline` | warm-up | new | 0 | 120,039 | 8.6 | 15.5 | 812 | 9.7 | 18.1 | 6 | 190 | 280 | 0 | 0.7 |  |
| `harborline` | 1 | old | 0 | 1,198,377 | 12.7 | 31.4 | 814 | 8.4 | 63 | 17 | 239 | 409 | 0 | 1.2 |  |
| `harborline` | 1 | new | 0 | 1,198,377 | 7.7 | 11.6 | 796 | 10.3 | 16.7 | 4 | 219 | 445 | 0 | 0.1 |  |
| `harborline` | 2 | old | 0 | 1,200,422 | 29.7 | 223.9 | 673 | 6.1 | 423.1 | 16 | 1,224 | 433 | 0 | 24.3 |  |
| `harborline` | 2 | new | 0 | 1,200,422 | 10.7 | 24 | 786 | 9.1 | 34.3 | 8 | 320 | 457 | 0 | 6.6 |  |
| `harborline` | 3 | old | 0 | 1,198,155 | 14.5 | 31 | 762 | 8 | 42.8 | 8 | 273 | 404 | 0 | 5.6 |  |
| `harborline` | 3 | new | 0 | 1,198,155 | 10.6 | 33.6 | 758 | 8.9 | 66.3 | 8 | 404 | 465 | 0 | 10.4 |  |
| `harborline` | 4 | old | 0 | 1,200,391 | 10.8 | 20.2 | 800 | 9.1 | 35.8 | 10 | 258 | 402 | 0 | 0.3 |  |
| `harborline` | 4 | new | 0 | 1,200,391 | 8.7 | 17.3 | 787 | 9.8 | 25.4 | 4 | 209 | 452 | 0 | 3.3 |  |

The acceptors took 181, 153, 172 and 180 µs a booking in the old build, and 222, 209, 204 and 215 in the new.

Only one run of the new build had a quiet host, so we ran three more pairs on another machine. That gave one more, and so we do not have the three that the target asks for.

| load | round | build | failed | offered | p50 | p99 | CPU, µs | packets | worst second | gap | settling | memory, MB | violations | stolen, % | failures |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `harborline` | warm-up | old | 7,808 | 120,039 | 144 | ∞ | 760 | 5.5 | ∞ | 42 | 1,661 | 309 | 0 | 13.2 | 7,808 refused |
| `harborline` | warm-up | new | 0 | 120,039 | 24.4 | 216.7 | 674 | 6.4 | 266.9 | 10 | 537 | 292 | 0 | 19.7 |  |
| `harborline` | 5 | old | 0 | 1,199,323 | 24.6 | 220.5 | 710 | 6.5 | 559.6 | 20 | 1,326 | 435 | 0 | 17.6 |  |
| `harborline` | 5 | new | 0 | 1,199,323 | 10.3 | 22.3 | 772 | 9.2 | 35.4 | 7 | 287 | 461 | 0 | 6.8 |  |
| `harborline` | 6 | old | 0 | 1,199,201 | 12.6 | 25.4 | 786 | 8.4 | 31.3 | 6 | 227 | 402 | 0 | 3.2 |  |
| `harborline` | 6 | new | 0 | 1,199,201 | 8.1 | 13.6 | 801 | 10.1 | 19.9 | 7 | 189 | 452 | 0 | 0.5 |  |
| `harborline` | 7 | old | 0 | 1,200,073 | 12.4 | 24.1 | 794 | 8.5 | 34 | 6 | 229 | 404 | 0 | 3.2 |  |
| `harborline` | 7 | new | 0 | 1,200,073 | 8.8 | 16 | 804 | 9.8 | 19.8 | 6 | 237 | 448 | 0 | 1.4 |  |

Here the acceptors took 158, 178 and 179 µs in the old build, and 208, 220 and 217 in the new.

## Other loads

A run lasted 8 s, but `peak-100k` and `peak-150k` only 5, and a warm-up 3. The seed was 710 plus the round. A build's turn ran all the loads.

| load | round | build | failed | offered | p50 | p99 | CPU, µs | packets | worst second | gap | settling | memory, MB | violations | stolen, % | failures |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `harborline` | warm-up | old | 6,204 | 90,578 | 238.1 | ∞ | 786 | 5.5 | ∞ | 21 | 1,728 | 289 | 0 | 13.4 | 6,204 refused |
| `harborline` | warm-up | new | 7 | 90,578 | 51.7 | 339.2 | 649 | 5.2 | 383.4 | 16 | 1,655 | 302 | 0 | 25.3 | 7 refused |
| `six` | 1 | old | 46,132 | 240,233 | 289 | ∞ | 847 | 7.7 | ∞ | 16 | 1,876 | 324 | 0 | 11.6 | 46,132 refused |
| `six` | 1 | new | 0 | 240,233 | 21.2 | 439.8 | 781 | 8.1 | 543.2 | 16 | 1,101 | 346 | 0 | 9.7 |  |
| `six` | 2 | old | 0 | 240,384 | 15.3 | 30.8 | 830 | 8.9 | 46.1 | 9 | 533 | 437 | 0 | 0.5 |  |
| `six` | 2 | new | 0 | 240,384 | 9.9 | 17.1 | 855 | 10.6 | 21.3 | 4 | 269 | 337 | 0 | 0.1 |  |
| `six` | 3 | old | 0 | 240,388 | 13.5 | 26.7 | 850 | 9.4 | 31.8 | 6 | 416 | 332 | 0 | 0.1 |  |
| `six` | 3 | new | 0 | 240,388 | 9.8 | 16.5 | 859 | 10.7 | 21.1 | 5 | 300 | 331 | 0 | 0.2 |  |
| `bursts` | 1 | old | 0 | 239,592 | 24.9 | 55.5 | 678 | 5.6 | 73.7 | 9 | 543 | 330 | 0 | 20 |  |
| `bursts` | 1 | new | 0 | 239,592 | 11.9 | 30.1 | 772 | 7.1 | 39.3 | 4 | 328 | 320 | 0 | 8.3 |  |
| `bursts` | 2 | old | 0 | 239,930 | 11.7 | 27.5 | 809 | 6.8 | 30.9 | 5 | 356 | 322 | 0 | 0.2 |  |
| `bursts` | 2 | new | 0 | 239,930 | 7.9 | 15.5 | 805 | 7.6 | 22.2 | 9 | 419 | 317 | 0 | 0.2 |  |
| `bursts` | 3 | old | 0 | 240,584 | 10.1 | 24.9 | 813 | 7.2 | 26.5 | 3 | 424 | 323 | 0 | 0.1 |  |
| `bursts` | 3 | new | 0 | 240,584 | 7.7 | 18.9 | 788 | 7.7 | 39.1 | 11 | 208 | 420 | 0 | 0.1 |  |
| `steps` | 1 | old | 104,288 | 239,592 | 1079.3 | ∞ | 817 | 8.4 | ∞ | 12 | 460 | 289 | 0 | 14.6 | 104,288 refused |
| `steps` | 1 | new | 49,999 | 239,592 | 689.2 | ∞ | 875 | 9.4 | ∞ | 13 | 429 | 315 | 0 | 6.9 | 49,999 refused |
| `steps` | 2 | old | 58,610 | 239,930 | 367.1 | ∞ | 920 | 10.5 | ∞ | 14 | 463 | 326 | 0 | 0.4 | 58,610 refused |
| `steps` | 2 | new | 0 | 239,930 | 105.1 | 212.7 | 927 | 13.2 | 238 | 8 | 369 | 350 | 0 | 0.1 |  |
| `steps` | 3 | old | 15,692 | 240,584 | 297.2 | ∞ | 948 | 11.6 | ∞ | 18 | 373 | 341 | 0 | 0 | 15,692 refused |
| `steps` | 3 | new | 0 | 240,584 | 96.5 | 217.2 | 926 | 13.6 | 253.6 | 11 | 218 | 347 | 0 | 0.1 |  |
| `real-disk` | 1 | old | 111,084 | 239,592 | 1161.2 | ∞ | 715 | 4.7 | ∞ | 28 | 1,905 | 387 | 0 | 23.5 | 111,084 refused |
| `real-disk` | 1 | new | 72,902 | 239,592 | 600.1 | ∞ | 795 | 5.3 | ∞ | 28 | 1,661 | 315 | 0 | 11.3 | 72,902 refused |
| `real-disk` | 2 | old | 3,679 | 239,930 | 152.8 | ∞ | 840 | 7.1 | ∞ | 28 | 1,655 | 327 | 0 | 0.5 | 3,679 refused |
| `real-disk` | 2 | new | 3,907 | 239,930 | 102 | ∞ | 850 | 7.4 | ∞ | 26 | 1,346 | 352 | 0 | 0.1 | 3,907 refused |
| `real-disk` | 3 | old | 0 | 240,584 | 93.8 | 295.2 | 808 | 7.5 | 701.6 | 23 | 1,299 | 339 | 0 | 0.1 |  |
| `real-disk` | 3 | new | 4,634 | 240,584 | 106.2 | ∞ | 832 | 7 | ∞ | 26 | 1,334 | 351 | 0 | 0.2 | 4,634 refused |
| `60k` | 1 | old | 149,219 | 481,432 | 367.6 | ∞ | 419 | 3.3 | ∞ | 32 | 1,580 | 374 | 0 | 7.1 | 149,219 refused |
| `60k` | 1 | new | 16,208 | 481,432 | 99.5 | ∞ | 426 | 4.3 | ∞ | 12 | 1,694 | 459 | 0 | 2 | 16,208 refused |
| `60k` | 2 | old | 36,071 | 479,101 | 146 | ∞ | 450 | 4.3 | ∞ | 15 | 1,539 | 416 | 0 | 0.2 | 36,071 refused |
| `60k` | 2 | new | 7,000 | 479,101 | 21.6 | ∞ | 439 | 5.2 | ∞ | 14 | 1,694 | 493 | 0 | 0.2 | 7,000 refused |
| `60k` | 3 | old | 1,412 | 480,190 | 45.9 | 733.2 | 435 | 4.7 | ∞ | 12 | 1,743 | 455 | 0 | 0 | 1,412 refused |
| `60k` | 3 | new | 3,886 | 480,190 | 22.2 | 222.3 | 438 | 5.1 | ∞ | 12 | 1,334 | 469 | 0 | 0.1 | 3,886 refused |
| `20-cores` | 1 | old | 8,059 | 239,592 | 40.7 | ∞ | 612 | 5.7 | ∞ | 17 | 1,563 | 334 | 0 | 0.1 | 8,059 refused |
| `20-cores` | 1 | new | 0 | 239,592 | 26.3 | 301.6 | 602 | 6.2 | 724.5 | 14 | 1,517 | 347 | 0 | 0.3 |  |
| `20-cores` | 2 | old | 0 | 239,930 | 21.8 | 139.4 | 588 | 6.5 | 287.6 | 10 | 659 | 336 | 0 | 0 |  |
| `20-cores` | 2 | new | 0 | 239,930 | 13.4 | 25.7 | 592 | 8 | 34.2 | 10 | 460 | 318 | 0 | 0 |  |
| `20-cores` | 3 | old | 0 | 240,584 | 13.4 | 24.5 | 583 | 7.9 | 30.8 | 5 | 353 | 324 | 0 | 0 |  |
| `20-cores` | 3 | new | 0 | 240,584 | 14.3 | 33.5 | 588 | 7.7 | 41.8 | 14 | 492 | 335 | 0 | 0 |  |
| `peak` | 1 | old | 0 | 239,547 | 9.3 | 20.3 | 673 | 11 | 23.6 | 5 | 43 | 263 | 0 | 13.2 |  |
| `peak` | 1 | new | 0 | 239,547 | 8.2 | 19.3 | 693 | 12 | 21.9 | 7 | 53 | 233 | 0 | 11.6 |  |
| `peak` | 2 | old | 0 | 240,590 | 6.5 | 12.4 | 680 | 13.4 | 15.4 | 4 | 55 | 361 | 0 | 0.2 |  |
| `peak` | 2 | new | 0 | 240,590 | 6.1 | 11 | 681 | 14.1 | 12.2 | 5 | 34 | 233 | 0 | 0.1 |  |
| `peak` | 3 | old | 0 | 239,955 | 5.6 | 10.7 | 663 | 14.4 | 12.2 | 5 | 46 | 260 | 0 | 0 |  |
| `peak` | 3 | new | 0 | 239,955 | 6.2 | 10.6 | 692 | 14 | 11.5 | 5 | 31 | 233 | 0 | 0.1 |  |
| `zones` | 1 | old | 0 | 239,547 | 25.7 | 50.2 | 757 | 10.4 | 64.5 | 3 | 95 | 287 | 0 | 13.2 |  |
| `zones` | 1 | new | 0 | 239,547 | 25.5 | 41.5 | 794 | 10.7 | 47.3 | 3 | 78 | 298 | 0 | 6.7 |  |
| `zones` | 2 | old | 0 | 240,590 | 21.3 | 30.9 | 815 | 11.4 | 33.5 | 2 | 75 | 285 | 0 | 0.1 |  |
| `zones` | 2 | new | 0 | 240,590 | 21.3 | 31 | 826 | 11.5 | 32.9 | 3 | 67 | 295 | 0 | 0.1 |  |
| `zones` | 3 | old | 0 | 239,955 | 20.6 | 27.9 | 824 | 11.7 | 31.7 | 2 | 61 | 282 | 0 | 0 |  |
| `zones` | 3 | new | 0 | 239,955 | 21.6 | 32.8 | 830 | 11.4 | 37.2 | 2 | 73 | 300 | 0 | 0.1 |  |
| `databases-10k` | 1 | old | 0 | 79,640 | 54 | 372.7 | 2,174 | 16.6 | 644.8 | 32 | 1,148 | 275 | 0 | 9.7 |  |
| `databases-10k` | 1 | new | 0 | 79,640 | 34.6 | 64.2 | 2,064 | 14 | 78.5 | 12 | 131 | 237 | 0 | 10.5 |  |
| `databases-10k` | 2 | old | 0 | 80,201 | 23.8 | 69.3 | 2,483 | 21.8 | 97.9 | 9 | 154 | 243 | 0 | 0.1 |  |
| `databases-10k` | 2 | new | 0 | 80,201 | 18.1 | 33.9 | 2,489 | 18.3 | 38.9 | 9 | 109 | 238 | 0 | 0 |  |
| `databases-10k` | 3 | old | 0 | 80,549 | 22.7 | 52.2 | 2,521 | 22.1 | 57.9 | 8 | 169 | 241 | 0 | 0.1 |  |
| `databases-10k` | 3 | new | 0 | 80,549 | 18.3 | 33.4 | 2,504 | 18.2 | 38.5 | 6 | 97 | 237 | 0 | 0.1 |  |
| `light` | 1 | old | 0 | 9,693 | 2.4 | 4.4 | 2,979 | 43.6 | 6.1 | 9 | 12 | 198 | 0 | 0.2 |  |
| `light` | 1 | new | 0 | 9,693 | 2.4 | 4.2 | 2,740 | 43.5 | 4.7 | 9 | 13 | 188 | 0 | 0.1 |  |
| `light` | 2 | old | 0 | 9,646 | 2.1 | 4.3 | 2,553 | 43.9 | 6.4 | 11 | 13 | 101 | 0 | 0.1 |  |
| `light` | 2 | new | 0 | 9,646 | 2.1 | 3.8 | 2,464 | 43.7 | 4.1 | 9 | 11 | 89 | 0 | 0.1 |  |
| `light` | 3 | old | 0 | 9,525 | 2.2 | 3.9 | 2,601 | 43.8 | 4 | 11 | 12 | 98 | 0 | 0.1 |  |
| `light` | 3 | new | 0 | 9,525 | 2.2 | 3.9 | 2,581 | 43.7 | 4.1 | 7 | 7 | 91 | 0 | 0.1 |  |
| `peak-100k` | 1 | old | 171,250 | 499,844 | 305.2 | ∞ | 232 | 2.2 | ∞ | 19 | 1,669 | 378 | 0 | 9.7 | 171,250 refused |
| `peak-100k` | 1 | new | 93,519 | 499,844 | 282.4 | ∞ | 246 | 2.6 | ∞ | 22 | 1,764 | 456 | 0 | 6 | 93,519 refused |
| `peak-100k` | 2 | old | 62,627 | 500,216 | 233.3 | ∞ | 256 | 2.9 | ∞ | 14 | 1,533 | 442 | 0 | 0.1 | 62,627 refused |
| `peak-100k` | 2 | new | 55,469 | 500,216 | 181.9 | ∞ | 260 | 3.2 | ∞ | 16 | 1,711 | 504 | 0 | 0.1 | 55,469 refused |
| `peak-100k` | 3 | old | 108,892 | 500,281 | 202.2 | ∞ | 251 | 2.7 | ∞ | 23 | 1,667 | 498 | 0 | 0.1 | 108,892 refused |
| `peak-100k` | 3 | new | 46,936 | 500,281 | 192.1 | ∞ | 258 | 3.3 | ∞ | 12 | 1,644 | 593 | 0 | 0.5 | 46,936 refused |
| `peak-150k` | 1 | old | 410,320 | 751,486 | ∞ | ∞ | 157 | 1.4 | ∞ | 20 | 1,465 | 390 | 0 | 9.6 | 410,320 refused |
| `peak-150k` | 1 | new | 364,870 | 751,486 | 556.5 | ∞ | 165 | 1.6 | ∞ | 16 | 1,458 | 430 | 0 | 5.6 | 364,870 refused |
| `peak-150k` | 2 | old | 360,119 | 749,809 | 459 | ∞ | 170 | 1.6 | ∞ | 18 | 1,318 | 512 | 0 | 0.2 | 360,119 refused |
| `peak-150k` | 2 | new | 294,863 | 749,809 | 371.2 | ∞ | 173 | 1.9 | ∞ | 17 | 1,628 | 491 | 0 | 0.1 | 294,863 refused |
| `peak-150k` | 3 | old | 330,717 | 750,178 | 342.8 | ∞ | 172 | 1.7 | ∞ | 26 | 1,124 | 427 | 0 | 0.1 | 330,717 refused |
| `peak-150k` | 3 | new | 275,378 | 750,178 | 357.9 | ∞ | 173 | 1.9 | ∞ | 9 | 1,691 | 504 | 0 | 0.1 | 275,378 refused |
| `go` | 1 | new | 0 | 239,592 | 9.2 | 17.9 | 790 | 9.5 | 24.5 | 4 | 182 | 308 | 0 | 3 |  |
| `go` | 2 | new | 0 | 239,930 | 7.3 | 11.4 | 780 | 10.4 | 15.6 | 3 | 117 | 399 | 0 | 0.1 |  |
| `go` | 3 | new | 0 | 240,584 | 7.8 | 12.7 | 788 | 10.1 | 15.6 | 2 | 141 | 308 | 0 | 0.5 |  |

Each turn ended with `BenchmarkTopRate`, for 1,800,000 bookings with 2,400 in flight.

| round | build | commits a second | failed | p99 | link busy, % | state machine busy, % | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: |
| 1 | old | 129,434 | 3,004 | 59.5 | 41 | 96 | 6.8 |
| 1 | new | 177,871 | 0 | 44.1 | 44 | 95 | 0.4 |
| 2 | old | 150,844 | 1,636 | 49.2 | 47 | 96 | 0.2 |
| 2 | new | 186,894 | 0 | 41.4 | 60 | 96 | 0.1 |
| 3 | old | 154,796 | 2,705 | 43.3 | 45 | 96 | 0.1 |
| 3 | new | 185,230 | 0 | 43.2 | 39 | 96 | 0.3 |

## The first working version

A run lasted 8 s, and a warm-up 2. The seed was 720 plus the round. Each build ran under its own lab, and the first has no modelled disks. A report lists 100 violations, and all of those were of `settles`.

| load | round | build | failed | offered | p50 | p99 | CPU, µs | packets | worst second | gap | settling | memory, MB | violations | stolen, % | failures |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `peak` | warm-up | first | 0 | 60,281 | 32.4 | 132.1 | 642 | 4.3 | 145.8 | 8 | 203 | 64 | 0 | 16.9 |  |
| `peak` | warm-up | new | 0 | 60,281 | 6.5 | 14.9 | 687 | 13.3 | 15.3 | 2 | 45 | 174 | 0 | 5.4 |  |
| `peak` | 1 | first | 0 | 239,278 | 11.7 | 47.1 | 711 | 5.8 | 61.8 | 9 | 93 | 102 | 0 | 4.3 |  |
| `peak` | 1 | new | 0 | 239,278 | 6.6 | 15.5 | 680 | 13.3 | 18.7 | 5 | 38 | 233 | 0 | 2.6 |  |
| `peak` | 2 | first | 0 | 240,777 | 8.5 | 29.2 | 714 | 6.2 | 51.8 | 4 | 87 | 102 | 0 | 0.5 |  |
| `peak` | 2 | new | 0 | 240,777 | 5.9 | 10.8 | 677 | 14.1 | 12.4 | 3 | 29 | 234 | 0 | 0.1 |  |
| `peak` | 3 | first | 0 | 239,239 | 7.7 | 21 | 729 | 6.4 | 24.8 | 2 | 59 | 102 | 0 | 0.1 |  |
| `peak` | 3 | new | 0 | 239,239 | 6.1 | 10.8 | 696 | 13.9 | 11.9 | 3 | 29 | 232 | 0 | 0.3 |  |
| `real-disk` | 1 | first | 239,860 | 239,860 | ∞ | ∞ | 744 | 5.2 | ∞ | 845 | 28,234 | 116 | 131,122 | 3.6 | 125,352 refused, 114,508 unknown |
| `real-disk` | 1 | new | 0 | 239,860 | 101.8 | 365.1 | 828 | 7 | 453.8 | 27 | 819 | 355 | 0 | 0.6 |  |
| `real-disk` | 2 | first | 240,004 | 240,004 | ∞ | ∞ | 761 | 5.8 | ∞ | 2,430 | 30,034 | 107 | 131,128 | 0.1 | 125,315 refused, 114,689 unknown |
| `real-disk` | 2 | new | 0 | 240,004 | 100.3 | 324.1 | 819 | 7.4 | 502.9 | 28 | 1,179 | 356 | 0 | 0.1 |  |
| `real-disk` | 3 | first | 240,378 | 240,378 | ∞ | ∞ | 770 | 5.5 | ∞ | 1,305 | 29,500 | 117 | 131,148 | 0 | 138,019 refused, 102,359 unknown |
| `real-disk` | 3 | new | 0 | 240,378 | 109.6 | 531.5 | 842 | 7.5 | 661.9 | 32 | 1,182 | 361 | 0 | 0.1 |  |

## Databases

The method is that of [the last comparison](dtm-again.md#the-method), with four copies of `versus` side by side on eight cores each. The servers were PostgreSQL 15 and MySQL 8.4.2, with `binlog_order_commits` off for both builds.
DTM ran in the new build's turns. No booking failed, and the books always balanced. The host took 0, 5.4 and 2.1% from the new build's three rounds, and 0.9, 0.7 and 24% from the old one's.
The warm-ups ran only the floors: 2,304, 1,707, 899 and 934 a second in the old build, and 2,302, 1,672, 965 and 886 in the new.

| system | new, a second | p99 | CPU a booking, ms | old, a second | p99 | CPU a booking, ms |
| --- | --: | --: | --: | --: | --: | --: |
| `floor-prepared` | 2375, 1724, 1619 | 31, 46, 44 | 2.6, 3.2, 3.5 | 2420, 2387, 1031 | 30, 30, 87 | 2.6, 2.7, 4.0 |
| `commit` | 866, 800, 801 | 73, 75, 81 | 8.4, 8.7, 9.1 | 736, 941, 614 | 82, 60, 86 | 9.7, 7.5, 10.9 |
| `reserve` | 1991, 1430, 1308 | 28, 36, 42 | 3.3, 4.3, 4.4 | 1218, 1228, 600 | 58, 45, 108 | 5.2, 5.1, 7.2 |
| DTM XA, at once | 490, 384, 462 | 103, 123, 98 | 13.2, 15.6, 13.9 |  |  |  |
| DTM TCC, at once | 558, 418, 444 | 89, 122, 106 | 11.6, 14.9, 14.3 |  |  |  |
| `floor-http`, with `-delay 500us` | 984, 770, 818 | 59, 81, 82 | 4.9, 6.0, 5.8 | 853, 800, 715 | 66, 69, 91 | 5.7, 6.2, 6.4 |
| `joined`, with that | 352, 283, 308 | 162, 198, 187 | 16.7, 21.0, 19.4 | 228, 208, 224 | 256, 295, 245 | 26.0, 28.5, 26.0 |
| DTM XA, in turn, with that | 418, 333, 314 | 128, 156, 174 | 13.8, 17.3, 18.1 |  |  |  |
| `floor-http` | 1828, 1136, 1239 | 39, 64, 55 | 3.6, 5.0, 5.0 | 1557, 1698, 794 | 45, 42, 103 | 4.2, 3.9, 5.7 |
| `joined` | 454, 356, 344 | 136, 172, 196 | 15.4, 19.6, 19.7 | 281, 316, 244 | 220, 192, 226 | 25.0, 21.8, 28.3 |
| DTM XA, in turn | 458, 324, 332 | 121, 172, 181 | 13.7, 17.9, 17.9 |  |  |  |
| `reserve-joined` | 566, 377, 494 | 105, 145, 113 | 12.1, 16.8, 14.0 | 346, 352, 232 | 164, 166, 254 | 19.7, 19.1, 23.3 |
| DTM TCC, in turn | 492, 349, 425 | 108, 148, 133 | 13.1, 17.5, 14.6 |  |  |  |
| `steps` | 703, 541, 558 | 88, 109, 109 | 9.9, 12.3, 12.4 | 602, 502, 577 | 103, 116, 104 | 11.6, 13.9, 12.1 |
| `floor-mysql-http` | 1054, 718, 750 | 60, 157, 230 | 6.1, 7.7, 7.5 | 838, 808, 458 | 135, 155, 252 | 7.2, 7.0, 9.1 |
| `mysql-commit` | 466, 431, 438 | 135, 154, 126 | 15.7, 16.6, 17.1 | 336, 306, 182 | 160, 164, 285 | 22.4, 22.9, 32.7 |
| DTM XA, at once | 504, 409, 384 | 96, 115, 152 | 13.6, 17.1, 17.3 |  |  |  |
| DTM TCC, in turn | 360, 286, 305 | 224, 238, 247 | 17.2, 22.2, 20.9 |  |  |  |
| `floor-mysql-http` | 898, 691, 630 | 68, 151, 163 | 7.0, 7.9, 7.9 | 745, 774, 376 | 151, 151, 233 | 7.7, 7.0, 10.2 |
| `mysql-joined` | 227, 172, 210 | 241, 343, 250 | 30.8, 38.6, 33.4 | 141, 155, 108 | 447, 366, 487 | 47.9, 45.9, 58.9 |
| DTM XA, in turn | 342, 259, 282 | 160, 206, 250 | 19.6, 25.1, 22.4 |  |  |  |

A share is of the nearest floor above it. The floors ran first, and the host grew busier or quieter within a round, so a share is less steady than a rate: that of `steps` was 0.38 in the one quiet round, and that of `mysql-commit` 0.44.

## Scenarios at their full length

Each ran once, with its own seed. The first five ran between the rounds of the first working version, on that machine, and the others between the main job's last three.
The six from `spare-takes-a-seat` to `postgres` have low rates, and ran four at a time, so their times include each other's load.

| load | round | build | failed | offered | p50 | p99 | CPU, µs | packets | worst second | gap | settling | memory, MB | violations | stolen, % | failures |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `machine-dies-400` | 1 | new | 69 | 1,769,959 | 8.5 | 60.5 | 807 | 9.9 | 201.1 | 29 | 289 | 523 | 0 | 0.2 | 69 unknown |
| `fleet-15k` | 1 | new | 72,095 | 748,795 | 41.2 | ∞ | 1,655 | 19.5 | ∞ | 2,716 | 3,254 | 627 | 0 | 0 | 72,095 refused |
| `fleet` | 1 | new | 392,181 | 1,499,111 | 431.6 | ∞ | 866 | 10.6 | ∞ | 5,631 | 9,122 | 936 | 28,761 | 0 | 388,652 refused, 1,749 timeout, 1,780 unknown |
| `slow-participant` | 1 | new | 131,182 | 899,842 | 6.7 | ∞ | 717 | 13.4 | ∞ | 10 | 2,115 | 370 | 0 | 0.2 | 131,176 refused, 6 conflict |
| `overload` | 1 | new | 1,731,653 | 3,058,574 | ∞ | ∞ | 221 | 3.6 | ∞ | 12 | 1,520 | 737 | 0 | 0.1 | 1,731,653 refused |
| `blackout` | 1 | new | 302,192 | 1,389,565 | 9.4 | ∞ | 608 | 8.8 | ∞ | 10,066 | 914 | 403 | 0 | 1.4 | 300,575 refused, 1,617 unknown |
| `zone-dies` | 1 | new | 996,842 | 1,948,092 | ∞ | ∞ | 875 | 14.1 | ∞ | 17 | 927 | 418 | 0 | 0.6 | 996,718 refused, 124 unknown |
| `databases-fail` | 1 | new | 540,085 | 899,220 | ∞ | ∞ | 798 | 4.3 | ∞ | 6,555 | 4,074 | 765 | 0 | 3.4 | 530,267 refused, 9,818 timeout |
| `reshard` | 1 | new | 17,452 | 750,717 | 9.6 | ∞ | 1,602 | 17.5 | ∞ | 5 | 765 | 349 | 0 | 5.1 | 16,779 refused, 656 conflict, 17 unknown |
| `spare-takes-a-seat` | 1 | new | 0 | 299,806 | 3.2 | 18.7 | 2,237 | 41.2 | 108.6 | 27 | 356 | 222 | 0 | 0.5 |  |
| `away-and-a-service-dies` | 1 | new | 4,622 | 21,945 | 3.9 | ∞ | 2,029 | 22.6 | ∞ | 21 | 224 | 139 | 0 | 0.8 | 4,622 refused |
| `two-disks` | 1 | new | 4,414 | 13,908 | 4.9 | ∞ | 3,358 | 29 | ∞ | 1,143 | 265 | 166 | 0 | 0.4 | 4,414 refused |
| `old-disk-then-long-outage` | 1 | new | 8,272 | 83,904 | 8.9 | ∞ | 2,242 | 29.3 | ∞ | 2,390 | 746 | 210 | 0 | 0.7 | 8,272 refused |
| `zone-loses-writes` | 1 | new | 0 | 16,121 | 2.8 | 83.8 | 3,848 | 44.1 | 1409.8 | 244 | 112 | 232 | 0 | 0.2 |  |
| `postgres` | 1 | new | 3,503 | 19,784 | 12.2 | ∞ | 13,353 | 57.1 | ∞ | 6,018 | 774 | 270 | 0 | 0.7 | 3,357 refused, 119 timeout, 27 unknown |
| `blackout-old` | 1 | new | 226 | 551,134 | 8.7 | 50.7 | 725 | 10.5 | 188.8 | 3,616 | 280 | 468 | 0 | 2.3 | 226 unknown |
| `two-disks-of-five` | 1 | new | 290 | 642,610 | 11 | 169 | 826 | 13.6 | 493.8 | 2,678 | 543 | 373 | 0 | 0.9 | 290 unknown |
| `rolling-restart` | 1 | new | 0 | 779,783 | 6.7 | 28.9 | 670 | 12.4 | 68.2 | 8 | 132 | 350 | 0 | 0.4 |  |
| `hiccups` | 1 | new | 0 | 749,724 | 6.3 | 281.1 | 712 | 13.9 | 299.2 | 421 | 570 | 379 | 0 | 0.1 |  |
| `pauses` | 1 | new | 0 | 899,412 | 6 | 14.1 | 655 | 12.7 | 43 | 19 | 151 | 472 | 0 | 0.1 |  |
| `blackout-old-five` | 1 | new | 246 | 554,638 | 9.4 | 107.5 | 804 | 13.4 | 472 | 3,623 | 527 | 358 | 0 | 0.1 | 246 unknown |

- **`fleet` still breaks P4.** The 100 violations that its report lists were all of `settles`, and we did not check the history again for the rules of the rest. It failed 83 bookings in its first 19 s, up to 89% in the nine seconds after the kill, nearly all for seven seconds after the power returned, and 3% in its last second.
- `fleet-15k` failed nothing at the kill. It refused nearly everything from the blackout until three seconds after the power returned, and nothing later.
- In `machine-dies-400` all 69 failures were due in the last second before two clients were killed. The death's second had a p99 of 51 ms. **Returns cost more:** 174 ms after the power loss, 201 after the pause, and 116 after the kill. [Shorter runs](sudden-loads.md#a-return) had shown only 30 to 43 for the first of those.
- `slow-participant` had at most 650 transactions in doubt, and its bystanders' p99 was 13.7 ms. In two seconds over 1% of them failed, and we did not look at why.
- `databases-fail` failed 76 and 59% in the two seconds before its first fault, so this machine does not hold 30,000 a second with two replicas on PostgreSQL. It took 4.1 s to settle, which is near the 5 that are promised.
- `zone-dies` refused about 16,400 a second while a third of the services were away. In only one second did over 1% of the other bookings fail.
- `reshard` failed three bookings outside its power loss and the second after it.
- `mariadb` did not start, since the lab did not find `mariadb-install-db` on that machine.

Time ran out before `calm`, `coordinator-dies`, `databases` at its full rate, `groups-scale`, `grow`, `grow-under-faults`, `hot-keys`, `hot-rows`, `idle`, `machine-dies` with 16 processes, `old-disk`, `peak-steps`, `shown-parts`, `tcp`, `zone-cut-off`, `zone-fails-over` and `zone-paused`.

## The long scenarios, at a low rate

These ran at their full length but **at 300 bookings a second, on a busy shared machine, and at `9192646d`**. They check the promises, and say nothing of speed.

| load | failed | offered | settling | violations |
| --- | --: | --: | --: | --: |
| `long-absence` | 0 | 45,047 | 418 | 0 |
| `six-minutes-away` | 0 | 180,007 | 955 | 0 |
| `zone-stays-away` | 98,994 | 171,667 | 315 | 0 |
| `endurance` | 4,630 | 360,297 | 989 | 0 |

## The main job again, at `159c790f`

This followed [the archive's change](bugs/disk-17005-a-quiet-archive-kept-dropped-lists.md). *Old* is still `3970b333`. Each run lasted 40 s, and offered about 1,199,000 bookings. None broke a promise.

| machine | round | old: failed | p99 | CPU, µs | stolen, % | new: failed | p99 | CPU, µs | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| first | warm-up | 488,179 | ∞ | 625 | 47.2 | 214,007 | ∞ | 640 | 36.4 |
| first | 1 | 578,665 | ∞ | 587 | 47.8 | 408,423 | ∞ | 592 | 43.0 |
| first | 2 | 187,969 | ∞ | 636 | 36.0 | 317,261 | ∞ | 615 | 40.9 |
| first | 3 | 50,671 | ∞ | 684 | 23.4 | 196,346 | ∞ | 623 | 37.9 |
| second | warm-up | 408 | 851.5 | 766 | 9.4 | 0 | 21.4 | 772 | 8.6 |
| second | 1 | 0 | 24.9 | 794 | 2.8 | 0 | 13.6 | 807 | 0.8 |
| second | 2 | 0 | 18.7 | 819 | 0.2 | 0 | 12.3 | 805 | 0.2 |
| second | 3 | 0 | 18.0 | 824 | 0.1 | 0 | 11.4 | 800 | 0.1 |

On a quiet host that is what `303cef1f` gave.
