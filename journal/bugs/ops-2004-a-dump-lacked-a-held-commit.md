# ops-2004. A logical dump that lacked a committed part was served

**Fixed.**

**How it showed.** The second search of the operator's tools dumped a database while a committed part was still prepared. Its key committed again.

**Cause.** A mark covered a commit that was merely held. A dump has the mark and not the part.

**Fix.** The process lists what is held before it raises a mark, which then covers none of those epochs. A post has room for sixteen, and known commits come first. One is enough to turn the dump away. To cover nothing beyond sixteen would let a few stuck parts stop the whole service.

**Tests.** `TestALostCommitIsFoundThoughItWasHeldWhenTheMarksRose`, and the planted bug `held-part-covered`.

**Cost.** A call of `Held` each second, and lists that are an epoch longer.
