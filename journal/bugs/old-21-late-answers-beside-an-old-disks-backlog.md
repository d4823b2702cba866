# old-21. Answers were late beside an old disk's backlog

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** `forgotten-aborts-4` and `-6` failed in both audits, mostly on [open-24](open-24-a-noticed-old-disk-loses-its-vote.md), for which they have no mark. Answers in new series also took up to 6.4 s, and 13 of those are untraced. `groups-cancel` likewise lacks a mark for [check-10](check-10-a-dead-service-holds-up-a-whole-majority.md). [The audit's record](../audit-findings.md) has the seeds.

**Test.** None yet.
