# old-29. Over 1% of a slow service's bystanders failed

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** In two seconds of [the lab's `slow-participant`](../runs-at-303cef1f.md), over 1% of the bookings that did not need the slow service failed. In [recorded runs](../recorded-runs.md), an insert into `keelwright_work` twice waited for another transaction's gap lock, and missed no limit. Neither is traced.

**Test.** None yet.
