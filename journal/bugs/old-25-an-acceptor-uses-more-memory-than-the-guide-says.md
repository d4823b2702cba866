# old-25. An acceptor uses more memory than the guide says

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** An acceptor reached [553 MB](../promises-at-159c790f.md), where the guide to sizing says 500. [Other runs](../runs-at-303cef1f.md) had up to 936. It has not been traced.

**Test.** None yet.
