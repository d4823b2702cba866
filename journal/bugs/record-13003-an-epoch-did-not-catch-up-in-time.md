# record-13003. An epoch had not caught up five seconds after two old disks came back

**Open.** [The audit's `next-bad-disk-5`](../audit-findings.md#part-of-the-audit-at-a8d63392) recorded it once, with seed 3687294356. The cause is not known. No answer was wrong, and every part was applied or aborted.

**How it showed.** Two disks of five came back old. Five seconds after all were serving, status still showed missing lists. The script then put back two more, as the guarantees allow.
Half a minute later, once disks had been emptied too, 431 lookups of one epoch said *unknown*, and did so to the end. So that epoch had presumably never been closed.

**Trace.** The machine was not starved: timers were under 5 ms late.

- Our first guess was that recoveries kept outbidding the closing. No service was asked for one in those seconds.
- The two disks were copied 0.1 s after that epoch's series had opened, and one was its opener's. So the closing may have fallen to a later member, each of which waits two seconds more. In the protocol's rig, 40 such runs all caught up within 2 s, though none was made to open a series just then.

Two repeats with that seed passed.

**Test.** Only that scenario looks for it.

No marked test shows what is open yet.
