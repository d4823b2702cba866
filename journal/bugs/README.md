# Bugs

One file for each bug found since `df0bf7a`: how it showed, its cause, the fix, its test and what the fix cost.
The open ones are in [the known issues](../../README.md#known-issues). [Earlier bugs](../earlier-bugs.md) are in one table. [One page](finds-by-class.md) counts the finds by class.

| id | what went wrong | state |
| --- | --- | --- |
| [core-1](core-1-a-restored-store-undid-a-saved-commit.md) | One restored store undid a saved commit at the other services | fixed |
| [core-2](core-2-a-lying-service-changed-a-told-outcome.md) | A lying service changed a told outcome | a limit |
| [core-3](core-3-a-store-discarded-a-commit-that-had-expired.md) | A store discarded a committed part once its list had expired | fixed |
| [core-4](core-4-a-profile-believed-one-acceptor.md) | A profile without `group_size` believed a single acceptor | fixed |
| [core-5](core-5-an-acceptor-resumed-from-a-snapshot.md) | One acceptor resumed from a snapshot of its memory changed an outcome | fixed |
| [core-6](core-6-retiring-a-group-changed-an-outcome.md) | Retiring a group that had lost two disks changed an outcome | fixed |
| [core-7](core-7-an-abort-in-a-series-that-a-member-did-not-know.md) | Two lost disks contradicted an abort in a series that the third member did not know | fixed |
| [core-8](core-8-more-than-f-old-disks.md) | More than F silently old disks split a transaction, or make a lookup wrong | open |
| [core-9](core-9-a-replaced-machine-changes-an-abort.md) | A replaced machine that returns changes an abort | open |
| [core-10](core-10-a-group-begun-on-empty-volumes.md) | A group begun on empty volumes never trusted its disks | fixed |
| [core-11](core-11-a-former-successor-missed-lists.md) | A former successor missed lists for ever | fixed |
| [core-12](core-12-one-clock-shortened-the-retention.md) | One acceptor's clock shortened the retention for all | fixed |
| [core-13](core-13-two-transactions-with-one-id.md) | A client could find two transactions with one id | fixed |
| [core-14](core-14-a-contradicted-majority-waits.md) | A bare majority waits if a service contradicts it | open, in odd groups |
| [core-15](core-15-a-restored-store-discarded-anothers-part.md) | A restored store still discarded a commit, under another service's credential | fixed |
| [core-16](core-16-a-part-in-doubt-kept-every-later-list.md) | A part that waited for an operator kept every later list | fixed |
| [core-17](core-17-a-handler-that-outlasts-the-retention.md) | A handler that outlasted the retention could leave a part for an operator | fixed |
| [core-18](core-18-a-taken-name-outlasts-the-revocation.md) | A name that a thief had taken stayed taken after the revocation | fixed |
| [core-19](core-19-a-successor-said-expired-of-a-lost-epoch.md) | A successor said *expired* of an epoch that was lost | fixed |
| [core-20](core-20-a-second-founding-leaves-locks.md) | A series from a second founding can keep its locks after one more lost disk | open |
| [core-25](core-25-a-false-dispute-opens-force.md) | A false dispute let `force` overrule a saved abort | fixed |
| [core-26](core-26-a-witness-in-reach-is-not-heard.md) | A service that applied a lost commit was in reach, and was not heard | fixed |
| [core-40](core-40-an-old-data-directory-was-changed.md) | An acceptor changed the data directory that it refused | fixed |
| [core-41](core-41-the-largest-epoch-no-longer-fitted.md) | With longer ids, the largest epoch no longer fitted in a message or a record | fixed |
| [core-42](core-42-a-veto-during-force.md) | A veto during `force` gave two outcomes | fixed |
| [core-43](core-43-a-witness-is-asked-once.md) | One failed call to a store turned a lost commit into an abort | fixed |
| [core-44](core-44-a-stranger-holds-up-a-lookup.md) | A service can hold up a lookup of a transaction that it has no part in | fixed |
| [core-45](core-45-a-flood-of-lookups-bars-force.md) | A flood of lookups can keep a disputed transaction from being forced | fixed |
| [core-47](core-47-an-old-disk-took-a-replaced-machines-commit.md) | An old disk took a replaced machine's stray commit | fixed |
| [core-48](core-48-submitting-again-restarted-the-wait-in-line.md) | Submitting again restarted the wait in the client's line | fixed |
| [core-49](core-49-hung-prepares-were-vetoed-eight-at-a-time.md) | The agent vetoed hung prepares too slowly | fixed |
| [core-53](core-53-a-retired-group-tells-an-overruled-abort.md) | A retired group could tell an abort that its successor had overruled | fixed |
| [core-62](core-62-a-service-named-late-was-not-asked.md) | A service that was named late in a ballot was never asked | fixed |
| [core-63](core-63-an-ended-dispute-came-back.md) | A dispute that had ended came back after the retention | fixed |
| [core-64](core-64-a-stranger-had-an-abort-told.md) | A service could have another's lost commit aborted without its witness being asked | fixed |
| [core-65](core-65-one-service-occupied-an-acceptor.md) | One service's credential could occupy an acceptor with its marks | fixed |
| [core-66](core-66-a-resumed-opener-kept-locks.md) | An acceptor that was resumed from a snapshot kept its later epochs from being recovered | fixed |
| [core-73](core-73-findings-left-with-a-retired-successor.md) | A group could retire by handing its findings to a successor that had itself retired | fixed |
| [core-74](core-74-a-thiefs-mark-left-a-dispute.md) | A thief's mark could leave a name disputed after the revocation | fixed |
| [core-75](core-75-a-late-acceptance-contradicted-an-order.md) | A late acceptance told a client *committed* after an operator had forced an abort | fixed |
| [core-80](core-80-a-flood-opened-force-after-the-retention.md) | An abort that was told after a flood could be forced to commit after the retention | fixed |
| [core-81](core-81-a-restarted-member-vouched.md) | A restarted acceptor kept a resumed one's later epochs from being recovered | fixed |
| [core-82](core-82-ended-disputes-filled-memory.md) | A service could fill an acceptor's memory with disputes that it ended itself | fixed |
| [core-83](core-83-a-false-dispute-keeps-locks.md) | A lying service can keep locks although all the acceptors can talk | open |
| [core-84](core-84-a-newcomer-ousted-a-crowded-service.md) | A newcomer put the replicas of a crowded credential out of work | fixed |
| [part-1](part-1-two-stores-under-one-name.md) | Two stores that served one name applied a part twice, confirmed it falsely, and changed a told outcome | fixed |
| [part-2](part-2-the-tutorial-denies-a-booked-order.md) | The tutorial's client said "not booked" of an order that was booked | fixed |
| [part-3](part-3-the-typescript-example-loses-commits.md) | The TypeScript example participant lost commits in a restart that overlapped | fixed |
| [part-4](part-4-the-booking-example-takes-a-negative-charge.md) | The booking example took a negative charge, and raised the credit | fixed |
| [part-5](part-5-an-acceptor-can-crash-the-others.md) | One faulty acceptor could make the others crash at every start | fixed |
| [part-6](part-6-a-restored-store-confirms-a-lost-part.md) | `ReadYourWrites` and `Await` confirmed a part that a restored store had lost | fixed |
| [part-7](part-7-two-parts-pass-each-others-floor.md) | In the embedded store, two parts could each pass the other's floor | fixed |
| [part-8](part-8-a-first-claim-was-never-answered.md) | A service that first started while a group retired was never served | fixed |
| [part-9](part-9-a-new-group-gave-a-name-away.md) | A new group could give a name to a second store, and so stop the right one | fixed |
| [part-10](part-10-an-expired-result-looked-empty.md) | `Await` returned nil, and no value, for a result that had expired | fixed |
| [part-11](part-11-a-failed-identity-kept-locks.md) | A store whose identity could not be read again kept a dead replica's locks | fixed |
| [part-12](part-12-an-abandoned-replacement-was-silent.md) | A replacement that was given up shut the running store out, with nothing in its log | fixed |
| [part-13](part-13-new-work-went-to-a-replica-with-no-database.md) | New transactions went to a replica that had lost its database | fixed |
| [part-18](part-18-stuck-parts-were-in-no-metric.md) | A part that a store could not finish, or had lost, was in no metric | fixed |
| [part-23](part-23-slow-queued-statements-missed-the-floor.md) | Slow queued statements could hold a part long after the floor had passed it | fixed |
| [part-28](part-28-a-slow-store-never-judged-the-marks.md) | Replicas of a slow and busy store let no other in, and found no copy | open |
| [part-29](part-29-many-replicas-stalled-the-acceptors.md) | A service with many replicas stalled the acceptors | fixed |
| [part-33](part-33-a-verdict-believed-on-an-old-count.md) | A newcomer believed its voucher by an old count | fixed |
| [part-34](part-34-a-fork-hidden-by-stalled-replicas.md) | Replicas that could not read their store hid a fork between two others | fixed |
| [part-42](part-42-a-change-of-stores-expired-keys.md) | After a change of stores, idempotency keys expired within minutes | fixed |
| [part-43](part-43-a-slow-outcome-is-late.md) | In the reservation store, an outcome that takes seconds keeps its locks for far longer | open |
| [part-44](part-44-a-starved-server-is-late.md) | The reservation store keeps locks for over five seconds if its server is suddenly starved | open |
| [part-55](part-55-a-late-batch-was-cancelled.md) | A test's late batch was cancelled before it met the fence | fixed |
| [part-60](part-60-the-last-turn-borrowed-a-goroutine.md) | A service's last turn could give its jobs to a goroutine that had left | fixed |
| [part-61](part-61-an-update-outlived-an-abort.md) | The embedded store's `Update` committed at once inside a transaction | fixed |
| [part-200](part-200-an-acknowledged-event-could-be-lost.md) | An acknowledged event could be lost | fixed |
| [part-201](part-201-kafkapub-ignored-its-deadline.md) | The Kafka publisher ignored its deadline | fixed |
| [part-300](part-300-a-part-from-before-a-split.md) | `Await` may not confirm a part from before its service was split | fixed |
| [ops-1](ops-1-an-interrupted-replace.md) | An interrupted `replace` later stopped a healthy acceptor | fixed |
| [ops-2](ops-2-a-third-disk-of-five.md) | In a group of five, `replace` gave away a third disk | fixed |
| [ops-3](ops-3-a-later-archive-format.md) | An acceptor deleted an archive in a later Pebble format | fixed |
| [ops-4](ops-4-force-reported-success-too-soon.md) | `force --abort` reported success, and the transaction then committed | fixed |
| [ops-5](ops-5-revoking-from-an-old-copy.md) | `revoke HOLDER` from a backup left the holder's key working | fixed |
| [ops-6](ops-6-force-against-a-spilled-outcome.md) | The admin API forced against an outcome that the acceptor knew | fixed |
| [ops-7](ops-7-an-ended-term-kept-its-word.md) | A key that was revoked by its term was still believed | fixed |
| [ops-8](ops-8-an-order-stayed-behind.md) | After `retire`, `force` took the opposite order | fixed |
| [ops-9](ops-9-an-order-was-refused-midway.md) | `force` stopped midway, and said to run it again | fixed |
| [ops-11](ops-11-a-copying-successor-looked-damaged.md) | `replace` was refused in a group that was copying a retiring group's lists | fixed |
| [ops-12](ops-12-a-killed-issue-or-rotate.md) | A killed `issue` or `rotate` left the ledger wrong for good | fixed |
| [ops-14](ops-14-a-draft-that-was-copied.md) | `rotate` dropped from the ledger a key that had been in use | fixed |
| [ops-16](ops-16-a-successor-forgets-a-retirement.md) | A successor that lost every disk forgot the retirement, and a part could not be forced | fixed |
| [ops-20](ops-20-a-held-part-that-nobody-named.md) | Nothing gave an operator the id of a part whose epoch was lost | fixed |
| [ops-26](ops-26-a-successor-lost-its-lists.md) | A part could not be forced once a successor had lost every copy of its list | fixed |
| [ops-31](ops-31-a-no-that-waited-for-ever.md) | After a loss of disks, a service that had said no kept the group from retiring | fixed |
| [ops-40](ops-40-a-connection-was-touched-after-its-return.md) | In PostgreSQL, the store touched a connection that had gone back to the pool | fixed |
| [ops-41](ops-41-a-reloaded-database-orphaned-parts.md) | In PostgreSQL, a database that was dumped and loaded under a running service lost its parts at the next crash | fixed |
| [ops-42](ops-42-a-refused-store-gained-a-table.md) | In MariaDB, a store of another format gained a table before it was refused | fixed |
| [ops-43](ops-43-a-dump-stopped-the-service.md) | In MariaDB, a dump with the default options stopped the service | fixed |
| [ops-200](ops-200-readiness-ignored-missing-lists.md) | Readiness ignored missing lists | fixed |
| [ops-201](ops-201-earlier-stores-could-not-be-upgraded.md) | The stores of earlier builds could not be upgraded | fixed |
| [disk-1](disk-1-a-cluster-from-the-chart-kept-locks.md) | A cluster from the Helm chart kept locks after one lost disk | fixed |
| [disk-2](disk-2-a-pinned-log.md) | One waiting transaction stopped the log from being trimmed | fixed |
| [disk-3](disk-3-a-restart-while-copying.md) | An acceptor that was restarted while copying lists never started again | fixed |
| [disk-4](disk-4-damage-deleted-the-tables.md) | The embedded store deleted its intact tables when it found damage | fixed |
| [disk-5](disk-5-a-failed-statfs.md) | A failed `statfs` made an acceptor delete its archive | fixed |
| [disk-6](disk-6-trimming-the-ledger-took-quadratic-memory.md) | Trimming the ledger after each entry took quadratic memory | fixed |
| [disk-7](disk-7-a-second-open-by-another-name.md) | A second `Open` of an embedded store, by another name, lost synced votes | fixed |
| [disk-8](disk-8-a-volume-that-has-gone.md) | A running acceptor formatted a directory in place of a detached volume | fixed |
| [disk-9](disk-9-rejoin-if-empty.md) | `--rejoin-if-empty` deleted files in a directory that was not empty | fixed |
| [disk-10](disk-10-a-damaged-last-batch-was-dropped.md) | The embedded store silently dropped its last synced batch if that was damaged | fixed |
| [disk-11](disk-11-damage-deleted-the-archives-tables.md) | An acceptor's archive lost its intact tables before it was set aside | fixed |
| [disk-12](disk-12-open-copied-the-last-batch-once.md) | After a restart, the embedded store had only one copy of its last batch | fixed |
| [disk-13](disk-13-many-waits-pinned-the-log.md) | Lookups that waited in many epochs still pinned the log | fixed |
| [disk-22](disk-22-a-failed-start-gave-up-the-disk.md) | A start that the archive interrupted gave up a whole disk | fixed |
| [disk-25](disk-25-a-short-write-looked-like-damage.md) | A short write to a file with no data looked like damage | fixed |
| [sql-1](sql-1-half-a-part-after-skip-locked.md) | MariaDB committed half of a part after `SKIP LOCKED` | fixed |
| [sql-2](sql-2-a-take-from-a-claimed-row.md) | A committed `Take` vanished with a row that another part had claimed | fixed |
| [sql-3](sql-3-a-handler-takes-another-role.md) | The service could not finish a part whose handler had taken another role | fixed |
| [sql-4](sql-4-slow-outcomes-stopped-the-store.md) | A burst of slow outcomes stopped the reservation store for good | fixed |
| [sql-5](sql-5-locks-end-before-the-outcome.md) | Joined calls lost their locks before the outcome | a limit |
| [sql-6](sql-6-mariadb-votes-on-an-unfit-server.md) | MariaDB voted on a server that could lose the vote | fixed |
| [sql-7](sql-7-a-late-answer-from-the-old-primary.md) | A late answer from a dead MariaDB primary counted as a vote | fixed |
| [sql-8](sql-8-held-parts-stop-a-standby.md) | Two held parts stop a MariaDB standby, which goes on acknowledging | fixed |
| [sql-9](sql-9-postgresql-18.md) | The reservation store did nothing on PostgreSQL 18 | fixed |
| [sql-10](sql-10-a-session-setting-slips-in.md) | A session setting slipped into a joined call, and was then undone | fixed |
| [sql-11](sql-11-a-silent-primary.md) | After a failover from a silent primary, parts stayed held | fixed |
| [sql-12](sql-12-votes-for-what-could-not-be-finished.md) | The reservation store voted for parts that it could not finish | fixed |
| [sql-13](sql-13-a-custom-finished-with-other-arguments.md) | A replica finished a `Custom` with the wrong arguments | fixed |
| [sql-14](sql-14-a-long-value-was-cut.md) | A value that was too long was cut, and not refused | fixed |
| [sql-15](sql-15-a-dead-replicas-statement.md) | A dead replica's slow statement kept its locks | fixed |
| [sql-16](sql-16-maintenance-and-a-held-part.md) | Maintenance and a held part waited for each other | fixed |
| [sql-17](sql-17-a-large-log-could-not-be-read.md) | A restarted reservation store could not read a large log | fixed |
| [sql-18](sql-18-session-state-passes-on.md) | A session's state passed to the connection's next transaction | fixed |
| [sql-19](sql-19-tables-without-transactions.md) | A write to a MyISAM table survives an abort | fixed |
| [sql-20](sql-20-transactions-leaked-into-each-other.md) | What one of the application's transactions could not do alone, it could do joined | fixed |
| [sql-21](sql-21-a-limit-on-rows-passed-on.md) | One transaction's `sql_select_limit` cut the results of the next | fixed |
| [sql-22](sql-22-a-lock-without-a-write.md) | After a restart, MariaDB lost a lock that no `FOR UPDATE` had taken | fixed |
| [sql-23](sql-23-a-deferred-trigger-without-its-settings.md) | A joined transaction's deferred trigger ran without its role and settings | fixed |
| [sql-24](sql-24-a-wait-for-a-counter.md) | A wait for a MariaDB table's counter was not tried again | fixed |
| [sql-25](sql-25-a-log-that-could-not-be-replayed.md) | One joined call stopped an asynchronous MariaDB replica | fixed |
| [sql-26](sql-26-a-database-left-out-of-the-log.md) | MariaDB voted in a database that its standby was never sent | fixed |
| [sql-30](sql-30-held-rows-collided.md) | Two held rows could collide in an index that their locks did not cover | fixed |
| [sql-31](sql-31-outcomes-reached-inheriting-tables.md) | An outcome also changed the tables that inherit | fixed |
| [sql-32](sql-32-a-swallowed-delete.md) | A rule that swallows deletes left an aborted claim's row | fixed |
| [sql-33](sql-33-currval-of-another-part.md) | `currval` in a `Custom` gave another part's value | fixed |
| [sql-34](sql-34-confirmed-was-not-tried.md) | A constraint that depends on `Confirmed` was not tried before the vote | fixed |
| [sql-35](sql-35-a-time-with-no-zone.md) | An abort deleted another row, because a time meant something else by then | fixed |
| [sql-36](sql-36-a-claim-of-another-release.md) | A committed `Take` vanished with a row that another release had claimed | fixed |
| [sql-37](sql-37-a-later-foreign-key.md) | A foreign key that was added while the store ran could lead to a held row | fixed |
| [sql-38](sql-38-other-spellings-of-a-date.md) | An abort deleted another row, because a value meant something else by then | fixed |
| [sql-40](sql-40-reads-before-writes-deadlocked.md) | At MariaDB's default level, work that read before it wrote kept deadlocking | fixed |
| [sql-41](sql-41-another-connections-result.md) | `LAST_INSERT_ID()` and `ROW_COUNT()` gave another connection's result | fixed |
| [sql-42](sql-42-a-voted-part-was-rolled-back.md) | A session rolled back a part that another replica had voted for | fixed |
| [sql-43](sql-43-a-held-part-locked-the-catalog.md) | A held part and `VACUUM FULL` shut everybody out of PostgreSQL | fixed |
| [sql-44](sql-44-an-extensions-setting-was-lost.md) | An extension's setting was lost in a joined call | fixed |
| [sql-45](sql-45-another-connections-id-by-another-name.md) | A joined call could still get another connection's `LAST_INSERT_ID()` | fixed |
| [sql-46](sql-46-sql-was-misread.md) | The store misread some SQL, and let a write to a MyISAM table through | fixed |
| [sql-47](sql-47-a-commit-that-was-never-tried.md) | A part got its vote, and its role or its table refused every commit | fixed |
| [sql-48](sql-48-an-abort-that-was-never-tried.md) | A part got its vote, and could never abort | fixed |
| [sql-49](sql-49-a-reference-that-the-arguments-hid.md) | A row rested on another part's, by a reference that its arguments did not show | fixed |
| [sql-50](sql-50-another-releases-claim-in-a-partition.md) | Another release's claim was missed in a partition, or behind a newer foreign key | fixed |
| [sql-51](sql-51-a-newer-index-on-confirmed.md) | Two held claims could not both be confirmed, under an index that was newer than `Open` | fixed |
| [sql-52](sql-52-the-application-blocks-an-outcome.md) | What the application does after a vote can keep an outcome from being applied | partly open |
| [sql-55](sql-55-a-statements-row-on-a-claim.md) | An abort deleted a row that another part had committed | fixed |
| [sql-56](sql-56-a-customs-search-path.md) | A `Custom` was reserved in one table and confirmed in another | fixed |
| [sql-57](sql-57-a-trigger-kept-the-old-value.md) | An abort gave nothing back, and said that it had | fixed |
| [sql-65](sql-65-a-quoted-variable-passed-for-a-literal.md) | A quoted variable passed for a literal | fixed |
| [sql-70](sql-70-a-guard-without-its-privilege.md) | A guard refused every insert of the application's | fixed |
| [sql-71](sql-71-a-guard-on-a-former-parent.md) | A guard went on referring to a former parent | fixed |
| [sql-72](sql-72-making-the-guards-deadlocked.md) | Making the guards could deadlock with the application | fixed |
| [sql-73](sql-73-a-guard-after-a-change-of-type.md) | After a key's type was changed, a guard refused the application's writes | fixed |
| [sql-74](sql-74-a-guard-and-a-missing-parent.md) | A guard refused rows that their table would take, and missed a deleted parent | fixed |
| [sql-75](sql-75-a-backslash-hid-code.md) | A string that ended in a backslash hid the code after it | fixed |
| [sql-76](sql-76-grants-too-few-for-a-view.md) | The guide's grants were too few for a view | fixed |
| [sql-77](sql-77-readable-sql-was-refused.md) | Built SQL that the guide allows was refused | fixed |
| [sql-78](sql-78-a-quoted-value-ran-as-code.md) | A quoted value could be run as code | fixed |
| [sql-95](sql-95-a-mark-in-a-string.md) | The mark `keelwright:trusted` counted inside a string | fixed |
| [sql-96](sql-96-code-was-read-in-the-wrong-mode.md) | MariaDB's code was read without its `sql_mode` | fixed |
| [sql-97](sql-97-strings-that-are-not-standard.md) | With `standard_conforming_strings` off, a backslash hid code | fixed |
| [sql-98](sql-98-a-handler-changed-its-mode.md) | A handler that changed its `sql_mode` could hide a write | fixed |
| [sql-100](sql-100-a-refused-rollback-was-swallowed.md) | A MariaDB procedure swallowed its refused `ROLLBACK`, and half of it committed | fixed |
| [sql-101](sql-101-a-lock-time-out-was-swallowed.md) | A routine swallowed the store's lock time-out, and its write was lost | fixed |
| [sql-102](sql-102-a-read-beside-a-failed-transaction.md) | A read beside the handler's own transaction was refused | fixed |
| [sql-103](sql-103-lastval-in-go.md) | In Go, `lastval()` gave another connection's id | fixed |
| [sql-104](sql-104-prose-was-taken-for-a-rollback.md) | Prose in a value was taken for the end of a transaction | fixed |
| [sql-105](sql-105-a-search-missed-its-own-rows.md) | A full-text search missed what its transaction had written | fixed |
| [sql-106](sql-106-now-does-not-advance.md) | PostgreSQL's `now()` is the same in all of a service's joined transactions | no bug |
| [sql-110](sql-110-a-functions-write-was-dropped.md) | A function's write was dropped in a read-only transaction, or beside another | fixed |
| [sql-111](sql-111-describe-was-refused.md) | `DESCRIBE` was refused in a read-only transaction | fixed |
| [sql-112](sql-112-more-ways-to-swallow-a-time-out.md) | Other code could still swallow the store's lock time-out | fixed |
| [sql-113](sql-113-other-refusals-were-swallowed.md) | MariaDB's other refusals could still be swallowed, and MySQL's all could | fixed |
| [sql-114](sql-114-the-servers-mode-was-changed.md) | A change of the server's `sql_mode` could hide a write | fixed |
| [sql-115](sql-115-a-reservations-trigger-swallowed-a-time-out.md) | In the reservation store, a trigger swallowed the lock time-out, and its write was lost | fixed |
| [sql-116](sql-116-set-constraints-outlasted-its-transaction.md) | `SET CONSTRAINTS` outlasted its transaction | fixed |
| [sql-117](sql-117-a-bound-true-was-refused.md) | `set_config` was refused if its `true` was a parameter | fixed |
| [sql-118](sql-118-a-search-missed-a-steps-rows.md) | A full-text search still missed some of its transaction's rows | fixed |
| [sql-119](sql-119-new-code-swallows-a-time-out.md) | In PostgreSQL, code that the store has not read can swallow its lock time-out | fixed |
| [sql-120](sql-120-postgresql-14-refused-joined-calls.md) | PostgreSQL 14 refused every joined statement | fixed |
| [sql-121](sql-121-a-roster-on-the-old-primary.md) | A part that was voted for could be rejected after a failover | fixed |
| [sql-122](sql-122-an-unchecked-part-stayed-held.md) | A part that had not passed its check could stay held for ever | fixed |
| [sql-123](sql-123-the-stores-question-replaced-a-result.md) | The store's own question replaced `FOUND_ROWS()`, `ROW_COUNT()` or the warnings | fixed |
| [sql-124](sql-124-too-much-code-stopped-all-work.md) | In a database with a great deal of code, no work could begin | fixed |
| [sql-130](sql-130-a-miscounted-statement-did-not-wait.md) | In MariaDB, an `IF()` or a comment let a routine swallow the lock time-out | fixed |
| [sql-131](sql-131-a-reservations-default-swallowed-a-time-out.md) | In the reservation store, a column's default swallowed the lock time-out | fixed |
| [sql-132](sql-132-a-renamed-table-hid-its-triggers.md) | In PostgreSQL, renaming a table hid its triggers from the store | fixed |
| [sql-133](sql-133-a-truncate-was-dropped.md) | In PostgreSQL, a function's `TRUNCATE` was dropped beside another transaction | fixed |
| [sql-135](sql-135-a-check-waited-for-its-own-work.md) | The check for new code waited for its own work | fixed |
| [sql-136](sql-136-a-decline-for-a-swallowed-time-out.md) | In PostgreSQL, new code that swallows a lock time-out can make a handler decline | fixed |
| [sql-140](sql-140-a-reservation-declined-for-a-time-out.md) | In the reservation store, a swallowed lock time-out declined a part | fixed |
| [sql-141](sql-141-a-reservations-code-came-and-went.md) | In the reservation store, code that was gone by the end of a step swallowed a time-out | fixed |
| [sql-142](sql-142-a-refused-write-in-new-code.md) | In PostgreSQL, new code can swallow the refusal of a write beside a transaction | fixed |
| [sql-160](sql-160-a-repeated-statement-built-on-its-first-attempt.md) | In MariaDB, a statement that met a lock committed wrong values | fixed |
| [sql-161](sql-161-delete-ignore-skipped-a-row.md) | In MariaDB, `DELETE IGNORE` swallowed the lock time-out | fixed |
| [sql-162](sql-162-a-time-out-behind-a-querys-rows.md) | In MariaDB, a lock time-out was lost behind the rows of a query | fixed |
| [sql-163](sql-163-a-delete-that-ran-out-of-time.md) | In MariaDB, a `DELETE` that had met a lock could succeed and do nothing | fixed |
| [sql-164](sql-164-a-renamed-schema-hid-its-triggers.md) | In PostgreSQL, renaming a schema hid its triggers from the store | fixed |
| [sql-165](sql-165-more-results-were-replaced.md) | In MariaDB, the store's own queries still showed in FOUND_ROWS() and the errors | fixed |
| [sql-166](sql-166-a-locking-read-failed-unseen.md) | In PostgreSQL, a function's `FOR UPDATE` failed unseen beside another transaction | fixed |
| [sql-170](sql-170-the-watcher-looked-at-another-server.md) | In PostgreSQL, the watcher of locks could look at another server | fixed |
| [sql-171](sql-171-a-clock-opened-the-gate.md) | In PostgreSQL, a clock that went back let a cancelled part be held | fixed |
| [sql-172](sql-172-new-code-loses-a-setting.md) | In PostgreSQL, code that is newer than the work can lose a setting | fixed |
| [sql-173](sql-173-an-extension-borrowed-a-name.md) | In PostgreSQL, a function in C escaped under one of the server's names | fixed |
| [sql-174](sql-174-a-clock-hides-a-time-out.md) | In PostgreSQL, a clock that goes back can hide a swallowed time-out | fixed |
| [sql-180](sql-180-the-scanner-missed-a-write.md) | In MariaDB, the store misread SQL that the server accepts | fixed |
| [sql-181](sql-181-new-names-were-not-locked.md) | In MariaDB, some new names were not locked | fixed |
| [sql-182](sql-182-a-write-queued-behind-a-migration.md) | In MariaDB, a write that queued behind a migration survived an abort | fixed |
| [sql-190](sql-190-a-large-object-was-dropped.md) | In PostgreSQL, a large object or a notification was dropped beside another transaction | fixed |
| [sql-191](sql-191-a-write-in-a-view-failed-unseen.md) | In PostgreSQL, a view's `FOR UPDATE` or `nextval` failed unseen beside another transaction | fixed |
| [sql-192](sql-192-a-new-search-path-hid-triggers.md) | In PostgreSQL, a new default search path hid triggers from the store | fixed |
| [sql-193](sql-193-older-results-were-replaced.md) | In MariaDB, the store's own queries replaced results that outlast a statement | fixed |
| [sql-210](sql-210-an-update-after-set-statement.md) | In MariaDB, an `UPDATE` after `SET STATEMENT` was not seen as a write | fixed |
| [sql-211](sql-211-the-scanner-and-the-servers-differed.md) | The scanner and the servers still read some SQL differently | fixed |
| [sql-212](sql-212-a-read-only-primary-kept-its-connections.md) | In MariaDB, the store stayed with a primary that had become read-only | fixed |
| [sql-213](sql-213-a-logical-message-was-dropped.md) | In PostgreSQL, a message for logical decoding was dropped beside another transaction | fixed |
| [sql-221](sql-221-more-ways-to-an-extension.md) | In PostgreSQL, there were more ways to an extension's code with no type in sight | fixed |
| [sql-222](sql-222-new-code-needed-more-care.md) | In PostgreSQL, work went on with an old idea of the settings and triggers | fixed |
| [sql-223](sql-223-a-pooler-dropped-the-settings.md) | In PostgreSQL, a pooler could drop the settings that guard a handler | fixed |
| [sql-224](sql-224-claims-expired-on-an-old-primary.md) | In MariaDB, claims were expired on a primary that had become read-only | fixed |
| [sql-225](sql-225-a-batchs-time-limit-was-caught.md) | In the reservation store, a routine could catch the batch's time limit | fixed |
| [sql-226](sql-226-a-clock-fired-the-backstop.md) | In PostgreSQL, a clock that jumped forward could fire the backstop unseen | fixed |
| [sql-240](sql-240-more-sql-was-misread.md) | In MariaDB, more spellings hid a write that no abort undoes | fixed |
| [sql-241](sql-241-a-change-to-the-session-hid-a-write.md) | In MariaDB, a change to the session hid a write that no abort undoes | fixed |
| [sql-242](sql-242-a-condition-hid-built-sql.md) | In PostgreSQL, a condition hid the SQL that followed it | fixed |
| [sql-243](sql-243-an-advisory-lock-was-dropped.md) | In PostgreSQL, an advisory lock was dropped beside another transaction | fixed |
| [sql-260](sql-260-ordinary-procedures-were-refused.md) | In MariaDB, ordinary procedures that catch errors were refused | fixed |
| [sql-261](sql-261-a-variable-or-a-handler-hid-a-write.md) | In MariaDB, a variable's name or a handler hid a write that no abort undoes | fixed |
| [sql-262](sql-262-a-prepare-outlived-its-transaction.md) | In MariaDB, a statement that an earlier transaction had prepared was run unread | fixed |
| [sql-280](sql-280-a-write-that-had-not-run-hid-a-question.md) | In MariaDB, some routines got a wrong `ROW_COUNT()` for the statement before them | fixed |
| [sql-310](sql-310-one-texts-write-counted-for-the-next.md) | In MariaDB, one trigger's write hid the next one's `ROW_COUNT()` | fixed |
| [sql-311](sql-311-oracle-code-is-refused-its-own-count.md) | In MariaDB, some code for `sql_mode = ORACLE` is refused its own `SQL%ROWCOUNT` | fixed |
| [sql-330](sql-330-a-failed-insert-undid-a-bulk-load.md) | In MariaDB, a failed `INSERT` undid the earlier ones of a bulk load | fixed |
| [sql-331](sql-331-a-prepared-statement-read-a-rounded-float.md) | In MariaDB, a joined prepared statement read a rounded `FLOAT` | fixed |
| [sql-332](sql-332-a-rollback-left-a-full-text-index-changed.md) | In MariaDB, a joined rollback took a row out of a full-text index | fixed |
| [sql-333](sql-333-connections-shared-their-variables.md) | In MariaDB, joined connections shared their user variables and settings | fixed |
| [sql-334](sql-334-a-triggers-insert-keeps-the-row-count.md) | In MariaDB, a trigger got another `ROW_COUNT()` after its own `INSERT` | fixed |
| [sql-335](sql-335-a-restart-lost-a-parts-full-text-entries.md) | In MariaDB, a part that was held across a restart committed without its full-text entries | fixed |
| [sql-336](sql-336-a-commit-spoiled-a-tables-history.md) | In MariaDB, a commit spoiled the history of a table that is versioned by transaction id | fixed |
| [sql-340](sql-340-a-later-connection-took-the-variables.md) | In MariaDB, a later connection took a transaction's user variables | fixed |
| [sql-341](sql-341-writes-near-a-full-text-table-were-refused.md) | In MariaDB, writes that could not reach a full-text index were refused | fixed |
| [sql-342](sql-342-a-cascade-spoiled-a-tables-history.md) | In MariaDB, a cascade spoiled the history of a table that is versioned by transaction id | fixed |
| [sql-200](sql-200-a-slow-connection-was-no-room.md) | In PostgreSQL, an idle store said that it had no room if a connection was slow to open | fixed |
| [sql-270](sql-270-temporary-things-failed-all-work.md) | In PostgreSQL, others' temporary functions and tables could fail joined work on every try | fixed |
| [sql-271](sql-271-a-cancel-at-close-was-caught.md) | In the reservation store, a routine could catch the cancel that Close set off | fixed |
| [sql-290](sql-290-a-burst-hid-a-routine.md) | In PostgreSQL, a burst of changes hid a routine that came and went | fixed |
| [sql-291](sql-291-a-late-batch-caught-a-cancel.md) | In the reservation store, a routine could catch the cancel of a batch that came late | fixed |
| [sql-300](sql-300-a-caught-time-limit-stops-the-store.md) | In the reservation store, a routine that catches the time limit and waits again stops all parts | fixed |
| [sql-360](sql-360-a-limit-did-not-see-its-batch.md) | In the reservation store, the parts of one batch could together pass a limit that each checked | fixed |
| [sql-361](sql-361-a-decline-for-what-another-declaration-held.md) | In the reservation store, a part was declined for what another declaration only held | fixed |
| [sql-362](sql-362-new-extensions-made-the-catalog-slow.md) | In PostgreSQL, joined calls timed out after many extensions were installed | fixed |
| [sql-363](sql-363-an-immediate-trigger-was-put-off.md) | In PostgreSQL, a joined call's immediate trigger was put off with a deferred one of its name | fixed |
| [sql-364](sql-364-a-deferred-trigger-runs-inside-another.md) | In PostgreSQL, a deferred trigger that another sets off runs too early | fixed |
| [sql-320](sql-320-a-claim-took-a-handlers-settings.md) | In PostgreSQL, a key or a result took a handler's settings from its deferred triggers | fixed |
| [sql-321](sql-321-a-read-had-its-neighbours-settings.md) | In PostgreSQL, a read beside a transaction had that transaction's role and settings | fixed |
| [sql-322](sql-322-a-neighbours-failure-declined-a-part.md) | In the reservation store, a good part was declined because another in its batch failed | fixed |
| [sql-323](sql-323-a-trigger-in-a-private-schema.md) | In PostgreSQL, a deferred trigger in a private schema ran without its role and settings | fixed |
| [sql-350](sql-350-a-restore-changed-an-enums-lock.md) | After a logical restore, the reservation store let a held row's key be taken, if it had an enum | fixed |
| [sql-324](sql-324-a-trigger-failed-another-counters-parts.md) | In the reservation store, a trigger on one counter failed good parts | fixed |
| [sql-400](sql-400-hidden-triggers.md) | In MariaDB, a hidden trigger's write survived an abort | fixed |
| [sql-401](sql-401-the-catalog-obeyed-a-limit.md) | In MariaDB, the store read only part of the catalog | fixed |
| [sql-402](sql-402-mysql-was-accepted.md) | MySQL was accepted, and was not safe | fixed |
| [sql-403](sql-403-a-standby-with-a-filter.md) | A MariaDB standby with a replication filter could be promoted without its commits | fixed |
| [sql-404](sql-404-safe-updates-stopped-the-service.md) | With sql_safe_updates, a MariaDB service never served | fixed |
| [sql-405](sql-405-snapshot-isolation-failed-work.md) | With innodb_snapshot_isolation, joined work failed with error 1020 | fixed |
| [sql-406](sql-406-repeats-of-one-key-were-slow.md) | Many repeats of one committed key were answered one at a time | fixed |
| [sql-460](sql-460-steps-queue-for-a-connection.md) | Steps that queue for one row can be aborted as busy | fixed |
| [sql-450](sql-450-a-pools-unnamed-setting-is-lost.md) | In Go, a pooled connection's setting is lost if no text names it | fixed |
| [sql-470](sql-470-an-abort-after-a-change-in-place.md) | An abort undoes a claim or a take that the application has replaced in the same table | fixed |
| [sql-600](sql-600-a-new-unit-looks-like-a-widening.md) | A counter's new unit looks like a widening if its row is sold out | fixed |
| [join-1](join-1-cut-http-reply.md) | An HTTP reply that was cut in its body counted as received | fixed |
| [join-2](join-2-undelivered-grpc-reply.md) | A gRPC call whose reply could not be delivered still committed | fixed |
| [join-3](join-3-passed-on-trailer.md) | A gRPC handler that passed on a trailer and panicked committed half of a transaction | fixed |
| [join-4](join-4-grpc-interceptor-outside.md) | What a gRPC service's own interceptor wrote survived an abort | fixed |
| [join-5](join-5-two-databases-in-one-process.md) | A process that opened two databases committed one key twice | fixed |
| [join-6](join-6-an-advisory-lock-is-freed-early.md) | A handler's advisory lock was freed before the outcome | fixed |
| [join-7](join-7-serializable-is-lowered.md) | A connection string that asked for SERIALIZABLE got READ COMMITTED in silence | fixed |
| [join-8](join-8-commit-in-a-handler.md) | `Commit` and `Exec` in a joined handler committed by themselves | fixed |
| [join-9](join-9-a-stopping-service-leaves-work-open.md) | A service that stops could leave work open, and `Close` never returned | fixed |
| [join-10](join-10-unasked-result.md) | One service's credential could crash a client | fixed |
| [join-11](join-11-relay-keeps-the-lease.md) | A relay that could not publish kept the others from taking over | fixed |
| [join-12](join-12-committed-key-called-free.md) | A key that had committed could give an error that means "free" | fixed |
| [join-13](join-13-events-out-of-order.md) | Events with one key were published out of order | fixed |
| [join-14](join-14-replay-aborts.md) | A used ticket could abort its transaction | fixed |
| [join-15](join-15-stall-loses-the-cause.md) | Three tests failed on a busy machine | fixed |
| [join-16](join-16-http-middleware-outside.md) | A database transaction that was begun in front of `kwhttp.Handler` survived an abort | fixed |
| [join-17](join-17-store-handler-outside.md) | What a store's handler did with its context survived an abort | fixed |
| [join-18](join-18-ticket-cut-back.md) | A ticket could be cut back to that of an earlier call | fixed |
| [join-19](join-19-calls-that-wait.md) | A client's share counted its works, but not their calls | fixed |
| [join-20](join-20-large-batch.md) | A backlog of large events could stop the relay for good | fixed |
| [join-21](join-21-release-behind-a-hang.md) | A service that stopped could still leave work open, behind a job that hung | fixed |
| [join-22](join-22-kafka-acks.md) | A Kafka client that did not wait for its brokers could lose events | fixed |
| [join-23](join-23-relay-in-a-transaction.md) | A relay that was started with a transaction's context published an event that aborted | fixed |
| [join-24](join-24-a-timeout-hid-the-transaction.md) | A timeout hid a database transaction from `kwhttp.Handler` | fixed |
| [join-25](join-25-a-select-that-writes.md) | A `SELECT` that called a writing function survived an abort | fixed |
| [join-26](join-26-a-reply-that-ends-with-its-connection.md) | A reply that only its connection ended counted as whole | fixed |
| [join-27](join-27-in-front-of-the-http-handler.md) | What middleware wrote in front of `kwhttp.Handler` survived an abort | fixed |
| [join-28](join-28-cut-reply-in-http-1-0.md) | A cut reply in HTTP/1.0 counted as whole, in TypeScript and Java | fixed |
| [join-29](join-29-in-front-of-the-libraries-middleware.md) | What middleware wrote in front of a library's own survived an abort | fixed |
| [join-35](join-35-in-the-last-requests-transaction.md) | In Python, middleware in front was in the last request's transaction | fixed |
| [join-36](join-36-a-second-install.md) | A second `kwhttp.Install` on one server had no effect | fixed |
| [join-44](join-44-a-recovered-panic.md) | An HTTP handler that panicked could commit its first half | fixed |
| [join-55](join-55-a-server-error-kept-half.md) | A handler that was answered for with a server error could commit its first half | fixed |
| [join-56](join-56-express-threw-after-responding.md) | A route of Express that threw after it had responded could commit its first half | fixed |
| [join-57](join-57-a-panic-that-leaves-no-sign.md) | A panic whose recovery leaves no sign can commit the handler's first half | fixed |
| [join-60](join-60-express-was-given-an-error-after-responding.md) | A route of Express that gave `next` an error after it had responded could commit its first half | fixed |
| [join-61](join-61-a-library-that-gave-no-status.md) | With a library that gave no status, a server error still committed a handler's first half | fixed |
| [join-62](join-62-an-answered-error-aborted-the-try.md) | An error that Express had answered with 404 aborted the try if it was thrown again | fixed |
| [join-65](join-65-a-server-error-was-overwritten.md) | A server error was overwritten by a status that came too late | fixed |
| [join-66](join-66-an-error-that-express-never-answered.md) | An error that Express never answered could commit a route's first half | fixed |
| [join-67](join-67-fastify-hid-a-running-handler.md) | Under Fastify, a handler that went on after its reply committed its first half | fixed |
| [join-68](join-68-middleware-in-front-went-unseen.md) | In Python, some middleware in front went unseen | fixed |
| [join-75](join-75-a-guard-missed-half-a-handler.md) | In Go, half of a handler could still commit past a guard | fixed |
| [join-76](join-76-a-redirect-overtook-an-error.md) | A redirect or a 404 that overtook an error in Express committed a route's first half | fixed |
| [join-77](join-77-koa-and-a-bundled-fastify.md) | Koa and a bundled Fastify could commit a handler's first half | fixed |
| [join-78](join-78-express-was-taken-for-fastify.md) | A route of Express that used `@fastify/busboy` was refused | fixed |
| [join-79](join-79-a-handler-whose-promise-is-hidden.md) | In Node, a handler whose promise is hidden can commit its first half | fixed |
| [join-80](join-80-daphne-could-not-call-the-middleware.md) | Under Daphne, every request failed if the middleware was outermost | fixed |
| [join-85](join-85-express-hid-more-handlers.md) | Express hid more handlers, and their first half could commit | fixed |
| [join-86](join-86-a-handler-on-another-goroutine.md) | In Go, a handler on another goroutine could commit its first half | fixed |
| [join-90](join-90-a-validator-could-crash-a-service.md) | A validator of `params` could crash a joined service of Express | fixed |
| [join-91](join-91-gins-context-was-taken-for-a-handler.md) | A guarded handler under Gin was refused if its goroutines used Gin's context | fixed |
| [join-95](join-95-a-rewrite-hid-a-handler.md) | A rewrite of the URL hid a handler of another copy of Express | fixed |
| [join-100](join-100-a-pinned-url-throws.md) | In Express, `next` throws if middleware has pinned the parsed URL | fixed |
| [join-50](join-50-the-search-for-a-request-ran-the-applications-code.md) | In Python, the search for a request ran the application's code | fixed |
| [join-51](join-51-fields-of-a-request-took-away-its-mark.md) | In Python, some fields of a request took away its mark | fixed |
| [join-52](join-52-a-mark-stayed-on-a-servers-thread.md) | In Python, a mark stayed on a WSGI server's thread | fixed |
| [join-101](join-101-a-paused-relay-stopped-the-outbox.md) | A paused relay could stop the outbox | fixed |
| [join-200](join-200-a-statement-with-no-context.md) | In Go, a statement with no context committed at once | fixed |
| [lang-1](lang-1-begin-reached-the-next-scope.md) | A `BEGIN` left by one transaction made the next commit without a service's writes | fixed |
| [lang-2](lang-2-prepared-statement-after-alter-type.md) | After a column changed its type, a prepared statement read and wrote wrong values | fixed |
| [lang-3](lang-3-java-reply-cut-off.md) | A Java call whose reply was cut off counted as received, so a retry charged twice | fixed |
| [lang-4](lang-4-middleware-passed-twice.md) | A request that passed the middleware twice ran outside its transaction | fixed |
| [lang-5](lang-5-set-local-outlived-its-query.md) | `SET LOCAL` in a query by itself stayed in force | fixed |
| [lang-6](lang-6-java-stage-outside-the-transaction.md) | A Java task on a propagating executor could run outside the transaction | fixed |
| [lang-7](lang-7-java-serializable-pool.md) | A Java pool that was set to SERIALIZABLE got READ COMMITTED in silence | fixed |
| [lang-8](lang-8-hung-prepare-froze-other-services.md) | A `/prepare` that hung froze the transaction's other services | fixed |
| [lang-9](lang-9-lease-waited-for-slow-commits.md) | The lease did not end a running statement while commits were slow | fixed |
| [lang-10](lang-10-paused-agent.md) | A request ignored its timeout while the agent was paused | partly open |
| [lang-11](lang-11-python-forked-in-c.md) | Under uWSGI, a Python worker's requests never returned | fixed |
| [lang-12](lang-12-threaded-python-collapses.md) | Threaded Python collapses under load when it has several cores | partly open |
| [lang-13](lang-13-typescript-writes-after-responding.md) | What a TypeScript handler wrote after it responded was not part of the transaction | fixed |
| [lang-14](lang-14-failed-step-did-not-end-the-try.md) | A step that failed inside the library did not end the try | fixed |
| [lang-15](lang-15-lastval-of-another-connection.md) | `lastval()` on one connection gave the id that another had inserted | fixed |
| [lang-16](lang-16-proxy-filled-by-strangers.md) | Any local user could shut the application out of the proxy | fixed |
| [lang-17](lang-17-reset-gave-the-agents-value.md) | `RESET` gave the agent's setting, and not the pool's | fixed |
| [lang-18](lang-18-deferred-trigger-lost-its-settings.md) | A deferred trigger ran without its transaction's settings | fixed |
| [lang-19](lang-19-driver-not-told-of-settings.md) | A driver was not told that its transaction had changed a setting | fixed |
| [lang-20](lang-20-cursors-outside-a-transaction.md) | `SAVEPOINT`, `LOCK` and cursors worked outside the application's transaction | fixed |
| [lang-21](lang-21-cut-reply-looked-whole.md) | A reply that was cut looked whole, on a connection that was to close | fixed |
| [lang-22](lang-22-java-call-that-was-given-up.md) | A Java call that its caller had given up still counted, so a retry charged twice | fixed |
| [lang-23](lang-23-idle-connections-for-each-caller.md) | Settings for each caller used up the proxy's connections | fixed |
| [lang-24](lang-24-whole-replies-with-no-length.md) | Some whole replies had no length, which a TypeScript caller needs | fixed |
| [lang-31](lang-31-lastval-before-any-insert.md) | `lastval()` gave an id to a connection that had inserted nothing | fixed |
| [lang-32](lang-32-read-only-was-ignored.md) | Two ways of asking for read-only transactions were ignored | fixed |
| [lang-33](lang-33-syntax-error-after-a-failure.md) | In a transaction that had failed, a syntax error got another error's code | fixed |
| [lang-34](lang-34-reset-in-a-routine.md) | A reset in a routine gave the agent's setting, and not the pool's | fixed |
| [lang-43](lang-43-a-pools-type-parsers-were-lost.md) | A TypeScript pool's type parsers were lost inside a transaction | fixed |
| [lang-44](lang-44-the-application-name-was-ignored.md) | The proxy ignored `application_name` | fixed |
| [lang-45](lang-45-a-read-only-pool-could-write.md) | A read-only pool could write, in Java and Python | fixed |
| [lang-53](lang-53-a-reset-was-taken-for-a-choice.md) | A reset was taken for a value that the statement had chosen | fixed |
| [lang-54](lang-54-a-cast-was-taken-for-a-reset.md) | A value in a cast was refused as a reset | fixed |
| [lang-62](lang-62-two-more-resets-passed-for-values.md) | Some built SQL and a short cast still hid a reset | fixed |
| [lang-70](lang-70-more-resets-passed-for-values.md) | More built SQL, and two words in quotes, still hid a reset | fixed |
| [lang-75](lang-75-resets-in-other-spellings.md) | Resets in other spellings still gave the agent's value | fixed |
| [lang-80](lang-80-a-value-between-quotes-hid-a-reset.md) | A value that was filled in between quotes hid a reset | fixed |
| [lang-85](lang-85-a-word-in-pieces-hid-a-reset.md) | A word that was built from pieces hid a reset | fixed |
| [lang-90](lang-90-a-name-was-taken-for-a-beginning.md) | A setting's whole name was taken for the beginning of another | fixed |
| [lang-91](lang-91-a-keyword-in-pieces-hides-a-reset.md) | A keyword that is built from pieces hides a reset | fixed |
| [lang-100](lang-100-a-decline-was-answered-with-500.md) | A joined handler that declined was answered with 500, and the try went on | fixed |
| [lang-101](lang-101-a-pool-for-another-server.md) | A pool for another server's database of the same name wrote to the agent's | fixed |
| [lang-102](lang-102-a-pools-settings-were-kept-for-ever.md) | Python and TypeScript kept a pool's old settings until they restarted | fixed |
| [lang-103](lang-103-two-settings-were-dropped.md) | The agent dropped a pool's empty setting, and its `extra_float_digits` | fixed |
| [lang-105](lang-105-settings-that-no-statement-named.md) | A pool's setting was dropped if only an extension or a parameter's default read it | fixed |
| [lang-106](lang-106-another-pools-setting-is-left-empty.md) | A made-up setting that only another pool has is empty, and not null | fixed |
| [lang-107](lang-107-a-waiting-thread-took-in-other-tasks.md) | In Java, an abort undid the writes of tasks that its thread ran while it waited | fixed |
| [lang-110](lang-110-an-ordinary-thread-took-in-a-task.md) | In Java, an abort undid a task that an ordinary thread took back from the common pool | fixed |
| [lang-111](lang-111-a-probe-that-hung.md) | In TypeScript, one probe that hung stopped a pool for good | fixed |
| [lang-112](lang-112-the-probe-waited-for-locks.md) | The probe of a pool's settings waited for locks on the application's tables | fixed |
| [lang-113](lang-113-every-borrower-probed.md) | In Python, a burst of transactions opened more connections than its pool may have | fixed |
| [lang-120](lang-120-run-in-executor-wrote-outside.md) | In Python, what `run_in_executor` wrote survived an abort | fixed |
| [lang-121](lang-121-a-returned-future-was-not-awaited.md) | In Python, a function that returned a future committed without its work | fixed |
| [lang-122](lang-122-a-server-that-only-a-variable-named.md) | A pool that only `PGPORT` named was taken for the agent's database | fixed |
| [lang-123](lang-123-a-pools-autosave-was-dropped.md) | In Java, a pool's `autosave` was dropped, and a commit then lost its changes | fixed |
| [lang-124](lang-124-a-result-set-wrote-outside.md) | In Java, a result set from before a transaction wrote outside it | fixed |
| [lang-125](lang-125-a-read-overtook-a-close.md) | A read saw what closing another connection had rolled back | fixed |
| [lang-92](lang-92-a-built-insert-was-taken-for-a-reset.md) | A built `INSERT` that ended in `true` was taken for a reset | fixed |
| [lang-93](lang-93-an-agent-outlived-its-service.md) | An agent ran on after its PostgreSQL store had been turned away | fixed |
| [lang-200](lang-200-prisma-merged-lookups.md) | Prisma merged two transactions' lookups into one of them | fixed |
| [lang-201](lang-201-knex-on-its-own-connection.md) | Knex on its own connection committed outside the transaction | fixed |
| [lang-250](lang-250-harmless-statements-end-the-work.md) | Through the agent, two harmless statements abort the transaction | fixed |
| [guard-1](guard-1-large-replies.md) | One client could exhaust a service's memory, and cut it off | fixed |
| [guard-2](guard-2-credentials-overfill-an-epoch.md) | A dozen credentials could make a majority of acceptors crash at every start | partly open |
| [guard-3](guard-3-an-old-authority.md) | An old copy of the authority undid a revocation | fixed |
| [guard-4](guard-4-a-printed-key.md) | The commands printed the private key in `KEELWRIGHT_PROFILE` | fixed |
| [guard-5](guard-5-a-revoked-key-and-a-new-disk.md) | A revoked acceptor's key worked again through a new disk | partly open |
| [guard-6](guard-6-the-liveness-probe.md) | Anybody who reached the metrics port could fail the liveness probe | fixed |
| [guard-7](guard-7-an-earlier-ca.md) | Returning to an earlier CA revived its revoked keys | fixed |
| [guard-8](guard-8-endless-resends.md) | One client could have an acceptor resend to it without end | fixed |
| [guard-9](guard-9-a-service-answered-for-an-invented-name.md) | A service could answer for an invented name | fixed |
| [guard-10](guard-10-a-small-submission-holds-its-envelope.md) | A one-byte submission could hold 8 MiB of an acceptor's memory | fixed |
| [guard-11](guard-11-unescaped-reason.md) | A service's reason reached an error's text unescaped | fixed |
| [guard-12](guard-12-a-forked-list-kept-a-revocation-out.md) | An old copy's list kept a revocation from an acceptor | fixed |
| [guard-13](guard-13-the-late-end-of-a-rotation.md) | The late end of a rotation undid a revocation | fixed |
| [time-1](time-1-waiting-services-buried-the-acceptors.md) | Hundreds of waiting services buried the acceptors in probes | fixed |
| [time-2](time-2-one-hung-handler-shut-its-service-out.md) | One handler that never returned shut its service out | fixed |
| [time-3](time-3-lookups-were-rationed-as-vetoes.md) | Lookups after an outage were rationed to 128 a second | fixed |
| [time-4](time-4-a-restart-while-short-of-cpu.md) | After a restart, acceptors that were short of CPU duelled over every transaction | fixed |
| [time-5](time-5-no-time-left-for-the-abort.md) | The vote deadline left too little time for the abort | fixed |
| [time-6](time-6-an-abort-waited-for-a-stalled-disk.md) | An aborted part kept its locks while its service's disk was stalled | fixed |
| [time-7](time-7-old-transactions-waited-for-the-archive.md) | Old transactions that were submitted again waited ten seconds | fixed |
| [time-8](time-8-catching-up-on-slow-disks.md) | Catching up on slow disks took over five seconds | fixed |
| [time-9](time-9-a-restart-on-very-slow-disks.md) | A restart on very slow disks holds locks for over five seconds | open |
| [time-10](time-10-dead-handshakes-shut-their-host-out.md) | Handshakes left by dead processes shut their host out | fixed |
| [time-11](time-11-slow-dials-among-silent-acceptors.md) | A restarted service dialled slowly while dozens of acceptors were silent | fixed |
| [time-12](time-12-lease-too-long.md) | Unprepared work held its locks for over three seconds | fixed |
| [time-13](time-13-a-moments-silence-was-called-an-outage.md) | A moment's silence under overload was called an outage | fixed |
| [time-14](time-14-saved-transactions-wait-under-overload.md) | Saved transactions wait without bound under overload | partly open |
| [time-15](time-15-a-slow-service-was-aborted-after-an-outage.md) | A slow service's transactions were aborted for seconds after an outage | fixed |
| [time-16](time-16-a-slow-service-never-committed-on-long-links.md) | A slow service never committed on long links | fixed |
| [time-17](time-17-a-live-coordinator-was-taken-for-dead.md) | On slow disks, a live coordinator's transactions were aborted as abandoned | open |
| [time-18](time-18-a-failover-on-very-long-links.md) | On very long links, an abort with a failover takes over five seconds | open |
| [time-19](time-19-a-call-whose-context-ends-at-once.md) | A call whose context ends within 200 ms can be refused with a majority up | fixed |
| [time-20](time-20-the-lab-lost-a-lifes-syncs.md) | The lab lost the count of a dead machine's syncs | fixed |
| [time-22](time-22-sent-back-for-ever.md) | A saved transaction could be sent back until after five seconds | fixed |
| [time-23](time-23-a-tenants-schema-hid-the-floor.md) | A handler that had chosen a tenant's schema could not queue a statement | fixed |
| [time-24](time-24-a-ballot-waited-for-a-dead-acceptor.md) | On long links, a recovery began a ballot that needed the dead acceptor | fixed |
| [time-28](time-28-a-quick-restart-on-long-links.md) | On long links, a coordinator that restarts at once holds up the aborts that it left | fixed |
| [time-35](time-35-an-acceptor-cut-off-from-the-services.md) | An acceptor that is cut off from the services holds up another's recovery | open |
| [time-50](time-50-a-service-was-pressed-only-once.md) | A late service was pressed for its vote only once | fixed |
| [time-51](time-51-a-slow-service-loses-its-coordinator.md) | A slow handler on slow stores misses the five seconds if its coordinator and client die | fixed |
| [time-60](time-60-a-pressed-veto-was-thrown-away.md) | A veto that answered a press for a direct vote was thrown away | fixed |
| [time-61](time-61-a-restarted-service-was-pressed-in-vain.md) | A service that had restarted was pressed for its direct vote in vain | fixed |
| [time-200](time-200-one-slow-answer-prolonged-a-wait.md) | One slow answer made locks wait for seconds on a frozen disk | fixed |
| [time-201](time-201-a-forgotten-part-barred-force.md) | A part that another service had forgotten could be neither decided nor forced | fixed |
| [check-40](check-40-slow-stores-stand-in-too-late.md) | While an acceptor is away, a late vote and a slow store together miss the five seconds | open, in odd groups |
| [check-41](check-41-a-refusal-blames-a-majority-that-is-up.md) | A refusal blames a majority that is up, if none of it knows the id's epoch | fixed |
| [grow-1](grow-1-await-gave-up-at-a-stalled-shard.md) | `Await` gave up early if a service's first shard stalled | fixed |
| [check-46](check-46-await-waits-like-a-lookup.md) | `Await` waits for a missing acceptor, though its client was told *committed* | fixed |
| [outside-1](outside-1-a-restored-store-seen-from-outside.md) | One restored store turned told commits into aborts | fixed |
| [outside-2](outside-2-sick-replica.md) | Results waited for as long as one replica had lost its database | fixed |
| [record-1](record-1-connection-from-before-the-transaction.md) | In Python and TypeScript, a connection from before the transaction committed at once | fixed |
| [record-2](record-2-settings-dropped-in-silence.md) | A pool's or a server's settings were dropped in silence | fixed |
| [record-2](record-2-settings-in-go.md) | A pool's or a server's settings were dropped in silence (Go, and the servers) | fixed |
| [record-3](record-3-postgres-votes-without-fsync.md) | PostgreSQL voted on a server that had stopped syncing | fixed |
| [record-4](record-4-a-slow-service-was-refused.md) | A slow but healthy service had nearly everything refused | fixed |
| [record-5](record-5-disks-fill-while-one-is-away.md) | While one acceptor was away, the others' disks filled | fixed |
| [record-6](record-6-beside-a-long-snapshot.md) | The reservation store was late beside a very long snapshot | open |
| [record-7](record-7-a-sleeping-handler.md) | A handler in MariaDB's `SLEEP()` kept its lock for 5.1 s | open |
| [record-8](record-8-lookups-wait-with-a-majority-up.md) | Lookups by id waited although a majority was up | open, in odd groups |
| [record-9](record-9-restarted-agents-were-slow-to-connect.md) | Restarted agents took 13 s to connect | fixed |
| [record-25](record-25-a-hung-disk-beside-a-low-one.md) | While one acceptor's disk hung, another's that was nearly full went on filling | fixed |
| [record-20](record-20-a-stall-beside-a-low-disk.md) | While one disk was nearly full, a moment's stall of another acceptor had transactions refused | fixed |
| [check-1](check-1-a-copy-served-beside-its-original.md) | A copy of a store that was served beside its original took half of the service's work | fixed |
| [check-2](check-2-mariadb-lists-a-part-that-nobody-began.md) | The MariaDB store listed a part that nobody began | fixed |
| [check-3](check-3-a-lookup-behind-undecidable-ones.md) | A lookup waited behind thousands that could have no answer | fixed |
| [check-4](check-4-sixteen-credentials-filled-a-listener.md) | Sixteen credentials could keep everybody else from connecting | fixed |
| [check-5](check-5-more-stranded-parts-than-a-share.md) | A service can be left more transactions than its credential may recover in time | partly open |
| [check-7](check-7-a-no-for-a-held-part.md) | The audit took a no for final although the store held the part | fixed |
| [core-91](core-91-an-old-abort-waits-for-a-service.md) | After a replacement, the answer about an earlier abort waits for a service that is down | partly open |
| [core-92](core-92-an-unmet-service-was-no-witness.md) | An acceptor that has not met a service tells its abort without a witness | fixed |
| [core-120](core-120-an-early-lookup-ended-the-doubt.md) | A lookup that had no answer let a replaced machine split a transaction | fixed |
| [core-121](core-121-one-replica-held-up-a-presumed-abort.md) | One replica that could not answer kept other services' locks | fixed |
| [core-122](core-122-a-presumed-abort-had-one-witness.md) | Only the first service could be the witness of a presumed abort | fixed |
| [core-123](core-123-one-members-commit-held-up-a-majority.md) | One member's commit holds up a majority that has none | open, in odd groups |
| [core-124](core-124-a-stolen-name-stops-its-neighbours.md) | A stolen name stops the other services of its store | fixed |
| [core-140](core-140-a-resumed-opener-ignored-a-refusal.md) | An acceptor that was resumed from a snapshot ignored a refusal, and locks stayed | fixed |
| [core-150](core-150-a-stranger-ended-the-doubt.md) | A service with no part in a transaction let a replaced machine split it | fixed |
| [core-160](core-160-a-member-that-missed-a-replacement.md) | A member that has missed a replacement counts as a lost disk, and locks wait | partly open |
| [core-170](core-170-an-abort-overtook-a-replacement.md) | An abort that overtook the news of a replacement could be changed | fixed |
| [core-171](core-171-a-dropped-mark-looks-like-a-fork.md) | A restored store was taken for a fork, once a board had dropped an old mark | fixed |
| [core-180](core-180-a-repeated-abort-undid-the-look.md) | A busy store never discarded two parts of one transaction | fixed |
| [core-181](core-181-an-outbid-commit-kept-locks.md) | A commit that had been outbid kept locks after a replacement | partly open |
| [core-200](core-200-a-slow-stores-backlog-of-aborts.md) | A slow store is late with a backlog of aborts after a replacement | open |
| [core-201](core-201-an-old-read-beside-a-forgotten-part.md) | A part was discarded on an old read, once the store had forgotten the other | fixed |
| [core-202](core-202-a-vague-answer-undid-the-look.md) | After one vague answer, a busy store still never discarded two parts | fixed |
| [core-210](core-210-a-remembered-verdict-hid-a-fork.md) | A remembered verdict hid a fork | fixed |
| [core-230](core-230-a-late-prepare-ended-the-look.md) | A late `Prepare` had a part discarded, though its register had a commit | fixed |
| [core-250](core-250-a-rotation-let-a-wrong-store-in.md) | A routine rotation of a key let in a store that had been turned away | fixed |
| [core-251](core-251-a-theft-withdraws-the-holders-word-too.md) | After a revocation that frees a name, a store that had been turned away can be served | fixed |
| [core-260](core-260-a-frozen-client-began-in-an-expired-epoch.md) | A client that had been frozen began a transaction in an expired epoch | fixed |
| [core-261](core-261-another-cluster-aborted-a-stores-parts.md) | Another cluster aborted a store's committed parts | fixed |
| [core-262](core-262-an-exchanged-store-had-its-parts-aborted.md) | A store that was exchanged under a running process had another cluster's parts aborted | fixed |
| [core-263](core-263-a-replica-was-taken-for-another-cluster.md) | Replicas that first started together could be turned away as another cluster's | fixed |
| [core-270](core-270-a-lost-part-commits-late.md) | A part that its store has lost can commit after its key was free | fixed |
| [core-271](core-271-one-cut-link-stops-the-floors.md) | A service that cannot reach one acceptor of an odd group raises no floor | fixed |
| [core-280](core-280-a-process-keeps-an-abort-to-itself.md) | After more than F old disks, a process that knows of an abort says only that its part is held | fixed |
| [check-10](check-10-a-dead-service-holds-up-a-whole-majority.md) | While an acceptor is away, a service that dies keeps the other services' locks | open, for transactions from before the absence |
| [check-21](check-21-acceptors-duel-over-slow-services.md) | While an acceptor is away, the others outbid each other for as long as a service is slow | fixed |
| [check-20](check-20-a-lookup-holds-up-a-retirement.md) | After a majority of disks were lost, one lookup kept the group from retiring | fixed |
| [check-22](check-22-maintenance-of-two-tables-takes-every-connection.md) | In PostgreSQL, maintenance of two of the store's tables can keep a dead replica's parts held | open |
| [check-30](check-30-maintenance-that-begins-during-a-review.md) | Maintenance that began during a review kept a dead replica's parts held for ten seconds | fixed |
| [check-31](check-31-one-failure-of-a-keys-store.md) | A passing failure of a key's store made a repeat *unknown* | fixed |
| [check-51](check-51-a-slow-server-costs-transactions.md) | A MariaDB server that is short of CPU has transactions refused as busy | open |
| [check-50](check-50-a-lease-ends-late-on-a-starved-server.md) | A lease ends late on a database server that is short of CPU | open |
| [check-52](check-52-idle-connections-filled-a-server.md) | Two idle replicas kept every connection of a MariaDB server | fixed |
| [check-53](check-53-the-identity-waited-for-maintenance.md) | In MariaDB, a dead replica's locks outlasted five seconds while the store's tables were optimized | fixed |
| [check-200](check-200-steps-were-checked-in-square-time.md) | The lab's check of steps took time that grew with the square of the bookings | fixed |
| [check-201](check-201-a-stall-derailed-the-kill-steps.md) | A stall derailed the test that kills at each step | fixed |
| [case-1004](case-1004-stuck-events-stopped-the-outbox.md) | Stuck events of 4 MiB in all stopped the whole outbox | fixed |
| [case-1005](case-1005-one-silent-event.md) | One event that the broker did not answer slowed every other topic | fixed |
| [case-1006](case-1006-a-relay-with-the-pools-settings.md) | With `sql_safe_updates`, or with `autocommit` off, the relay published nothing | fixed |
| [case-1009](case-1009-a-limit-on-rows-reordered-events.md) | With a small `sql_select_limit`, a key's events were published out of order | fixed |
| [core-1001](core-1001-a-neighbours-floor-hid-a-loss.md) | Another service's floor hid a lost commit | fixed |
| [core-1002](core-1002-a-neighbour-dropped-keys.md) | Keys were dropped at another service's retention | fixed |
| [core-1003](core-1003-exec-refuses-the-largest-payload.md) | `Exec` refuses a payload of `MaxPayloadBytes` | open |
| [guard-1001](guard-1001-an-abstract-socket-admitted-everybody.md) | With an abstract socket, every user of the machine could act as the agent's client | fixed |
| [guard-1002](guard-1002-a-misspelt-field-was-dropped.md) | The agent's JSON API dropped a misspelt field, and committed an empty payload | fixed |
| [guard-1003](guard-1003-a-service-restarted-without-its-volume.md) | A service that restarted without its volume got work | fixed |
| [guard-1004](guard-1004-a-renewed-root-was-not-heeded.md) | After a root was renewed, a service refused a known caller's tickets | fixed |
| [guard-1005](guard-1005-the-agent-logged-a-cut-line.md) | The agent logged the start of a payload when an application was killed | fixed |
| [guard-1006](guard-1006-a-keyless-profile-could-not-be-updated.md) | After a rotation of the CA, `pem-profile` could not update an acceptor's profile | fixed |
| [guard-1007](guard-1007-copies-escaped-the-agents-bound.md) | The agent's bound on memory did not count copies | partly open |
| [guard-1008](guard-1008-an-expired-ca-stopped-revocations.md) | If the old CA expired in mid-rotation, `revoke` and `rotate-ca` failed for good | fixed |
| [guard-1009](guard-1009-a-revoked-acceptor-invented-a-generation.md) | A revoked acceptor with an external certificate came back under a generation of its own | fixed |
| [guard-1010](guard-1010-commands-believed-a-revoked-acceptor.md) | The console and the commands never learned of a revocation | fixed |
| [lang-1005](lang-1005-a-key-read-as-escaped-text.md) | With `bytea_output = escape`, each repeat of a committed key was *unknown* | fixed |
| [lang-1006](lang-1006-a-loan-of-another-role-kept-its-locks.md) | A killed replica's statement kept its locks if the pool had another role than the agent | fixed |
| [lang-2001](lang-2001-a-failed-commit-undid-earlier-work.md) | A failed inner `COMMIT` undid the handler's earlier transactions, and the rest committed | fixed |
| [lang-2004](lang-2004-a-role-that-the-agent-lacks.md) | A handler's `SET LOCAL ROLE` made a committed part that its agent could not apply | fixed |
| [lang-2007](lang-2007-an-event-that-the-standby-lacked.md) | The relay published events that the standby lacked | fixed |
| [limit-2](limit-2-any-service-could-call-an-agent.md) | With the cluster's CA for its callers, any service could act as an agent's client | fixed |
| [limit-3](limit-3-a-restart-forgot-revocations.md) | A restarted service or client believes revoked acceptors | fixed |
| [limit-4](limit-4-a-ledger-reused-its-indexes.md) | After a restore, a ledger's consumer skipped new entries | fixed |
| [limit-9](limit-9-an-adjustment-erased-a-reservation.md) | After `keelwright.adjusting`, a value that was written back erased a held reservation | fixed |
| [limit-12](limit-12-a-short-restore-went-unnoticed.md) | A short restore under a running service went unnoticed | fixed |
| [limit-14](limit-14-another-request-under-a-used-key.md) | A different request under a used key succeeded, and nothing of it was applied | fixed |
| [limit-15](limit-15-a-used-ticket-at-another-replica.md) | A used ticket runs its handler again at another replica | fixed |
| [limit-16](limit-16-the-old-machine-kept-its-key.md) | After `rejoin` on a new machine, the old one still counted towards a majority | fixed |
| [limit-19](limit-19-a-word-in-advance.md) | A generation that was set in advance accepted a stale store | fixed |
| [limit-20](limit-20-an-error-took-a-payload-to-the-acceptors.md) | A database's error took a payload to every admin, and to every acceptor's disk | fixed |
| [limit-21](limit-21-a-change-of-stores-could-free-keys.md) | A change of stores could leave the keys behind | fixed |
| [limit-28](limit-28-256-refused-events.md) | 256 refused events of one key stopped the whole outbox | fixed |
| [limit-31](limit-31-pending-misses-a-forgotten-part.md) | `pending` does not list a part of which no disk knows | fixed |
| [limit-32](limit-32-a-hung-command-held-a-pause.md) | A command that hung under `pause` stopped its services for ever | fixed |
| [loose-8](loose-8-a-test-demanded-early-work.md) | A test demanded that a store work before its check | fixed |
| [loose-19](loose-19-a-test-was-fitted-to-the-board.md) | A test of the boards was changed to fit the code | fixed |
| [open-1](open-1-one-group-admitted-a-store.md) | One group admitted a store for all | fixed |
| [open-2](open-2-old-marks-displaced-the-latest.md) | A returning acceptor's old marks displaced the latest | fixed |
| [open-8](open-8-tables-went-back-between-marks.md) | Tables that went back by less than a second were never noticed | partly open |
| [open-13](open-13-a-lost-part-that-one-acceptor-knows.md) | A store works without a lost part that only an absent acceptor knows | open |
| [open-14](open-14-a-late-repeat-and-a-plain-store.md) | A late repeat gets an error from a store that keeps no results | open |
| [open-15](open-15-an-upgrade-misses-an-old-replica.md) | `upgrade-store` cannot tell that an old replica still runs | fixed |
| [open-43](open-43-three-misleading-errors.md) | A closed client says that a transaction which it never sent may have committed | fixed |
| [ops-1002](ops-1002-a-half-started-group-stays.md) | A mistyped `add` of which one machine has started cannot be undone | fixed |
| [ops-1003](ops-1003-a-cancelled-machine-joined.md) | `add --cancel` left the group's keys valid, and a cancelled machine joined for good | fixed |
| [ops-1004](ops-1004-status-passed-with-no-active-group.md) | `status` exited with 0 while every transaction was refused | fixed |
| [ops-1005](ops-1005-a-consoles-key-seemed-unused.md) | `revoke --replaced` shut out a running console | fixed |
| [ops-1006](ops-1006-a-word-worked-for-another-service.md) | A used generation gave another service's name to the wrong store | fixed |
| [ops-2004](ops-2004-a-dump-lacked-a-held-commit.md) | A logical dump that lacked a committed part was served | fixed |
| [ops-2006](ops-2006-a-replica-outlived-a-move.md) | A replica went on for the old cluster after its store had moved | fixed |
| [ops-2009](ops-2009-force-took-a-false-flag-for-an-abort.md) | `force ID --abort=false` forced an abort | fixed |
| [ops-2010](ops-2010-a-rotated-service-was-forgotten.md) | After a rotation, a service that was down was forgotten | fixed |
| [outside-1001](outside-1001-an-event-that-was-never-stored.md) | The relay deleted events that a full stream had refused | fixed |
| [outside-1002](outside-1002-the-pool-was-on-the-standby.md) | After a failover, the application's pool was on the standby | fixed |
| [outside-1003](outside-1003-a-period-within-a-claim.md) | A temporal foreign key let a part commit on another's claim | fixed |
| [outside-1004](outside-1004-nothing-pruned-beside-a-publication.md) | Beside a publication of all tables, the PostgreSQL stores pruned nothing | fixed |
| [outside-1005](outside-1005-an-issuers-clock-was-ahead.md) | A certificate from a clock that was ahead failed every joined call | fixed |
| [outside-1006](outside-1006-no-alert-for-a-whole-group.md) | No alert fired when a whole group was down | fixed |
| [outside-1009](outside-1009-small-events-were-too-large.md) | Kafka refused small events as too large, since they were sent as one batch | fixed |
| [outside-1010](outside-1010-only-a-names-first-address.md) | Only the first address of an acceptor's name is dialled | fixed |
| [outside-1011](outside-1011-a-cut-off-leader-lost-an-event.md) | An event was lost when the leader of its stream was cut off | fixed |
| [outside-1012](outside-1012-no-cache-of-descriptions.md) | With pgx's `description_cache_capacity=0`, the service never served | fixed |
| [part-1101](part-1101-a-waiting-backup-displaces-its-original.md) | A backup that waits for its check displaces its original | fixed |
| [part-1102](part-1102-updates-before-the-word-reuse-indexes.md) | Updates between a restore and its word reuse indexes of the ledger | fixed |
| [read-1](read-1-one-caller-withdraws-all.md) | One caller that gave up on a survey withdrew everybody's question | fixed |
| [read-2](read-2-two-copies-beside-two-groups.md) | Two copies of a store each worked beside one group | fixed |
| [read-3](read-3-a-doubt-timed-out.md) | A store that was known to lack a voted part worked after two seconds | fixed |
| [read-4](read-4-a-silent-check-of-identity.md) | A failover during the check of identity kept locks for ten seconds | fixed |
| [read-5](read-5-an-unchecked-group-got-vetoes.md) | A store could veto a lost part for a group that had not checked it | fixed |
| [record-1001](record-1001-exec-refuses-the-largest-payload.md) | `Exec` refuses a payload of `MaxPayloadBytes` | open |
| [record-1002](record-1002-half-of-a-transfer-commits.md) | A split service commits one step though another was declined | fixed |
| [record-1003](record-1003-a-mistake-made-a-key-look-free.md) | A keyed `Run` said that a committed key was free | fixed |
| [record-1005](record-1005-one-group-let-a-backup-work.md) | With two groups, a restored store took work unasked | fixed |
| [record-1006](record-1006-a-second-word-for-one-loss.md) | A restored service stopped again when a group returned | fixed |
| [record-1007](record-1007-a-restart-waits-for-every-group.md) | While one group is down, a service that restarts takes no work | open |
| [record-1008](record-1008-an-update-left-no-mark.md) | A backup that lacked any number of updates was served | fixed |
| [record-2002](record-2002-a-key-uses-up-a-step.md) | With a key at the same service, `Run` allows only 255 steps | fixed |
| [record-2003](record-2003-floors-slow-the-review.md) | Floors that have not risen slow the release of a dead replica's locks | fixed |
| [record-2004](record-2004-a-neighbour-finished-a-reservation.md) | One service finished another's reservations with its own SQL and settings | fixed |
| [record-2005](record-2005-two-programs-took-one-key.md) | Two programs in one schema both committed the same key | fixed |
| [record-2006](record-2006-a-silent-store-delays-a-stop.md) | A stopping `Serve` takes ten seconds if its database is silent and a step is open | fixed |
| [seeds-1](seeds-1-a-seed-served-a-backup.md) | Seed 23071000690 served a backup | fixed |
| [shard-1005](shard-1005-a-second-step-is-declined.md) | After `shard add`, a second step is declined and the first still commits | fixed |
| [sql-1001](sql-1001-mariadb-replays-stale-redo.md) | After a crash, MariaDB can replay stale redo records and damage committed data | open |
| [sql-1011](sql-1011-a-commit-vanished-with-a-claim.md) | A committed `Custom` vanished with a row that another part had only claimed | fixed |
| [sql-1012](sql-1012-an-abort-deleted-committed-rows.md) | A claim's abort deleted rows that the application had committed, or was never applied | fixed |
| [sql-1013](sql-1013-a-mistake-made-a-key-look-free.md) | `Run` gave an error that means "the key is free" for a key that had committed | fixed |
| [sql-1015](sql-1015-an-answer-changed-after-its-receipts.md) | A caller believed a receipt whatever the answer said | fixed |
| [sql-1016](sql-1016-a-requests-context-passed-in-run.md) | An open `sql.Tx` and `Commit` took a request's context in the middle of `Run` | fixed |
| [sql-1019](sql-1019-a-setting-reached-other-parts.md) | One part's setting reached the other parts of its batch | fixed |
| [stress-1002](stress-1002-a-missing-table-was-not-called-damage.md) | A missing or short table gave an error other than `ErrDamaged` | fixed |
| [user-1001](user-1001-a-misspelt-field-was-dropped.md) | The agent's JSON API dropped a misspelt field | fixed |
| [user-1002](user-1002-zones-that-differ-in-case.md) | `@east` and `@East` counted as two zones | fixed |
| [user-1003](user-1003-a-space-became-part-of-an-address.md) | A space after a comma in `--acceptors` became part of the address | fixed |
| [user-1004](user-1004-a-key-in-another-case-replaced-the-first.md) | A TOML key that was repeated in another case replaced the first | fixed |
| [case-1001](case-1001-a-move-changes-values.md) | `shard add` changes committed values and deletes the originals | fixed |
| [case-1002](case-1002-events-pass-each-other-in-a-move.md) | After a move, a key's newer event was published before its older ones | fixed |
| [case-1007](case-1007-one-large-row.md) | One large row makes `shard add` try for ever | fixed |
| [case-1008](case-1008-a-missing-grant-blames-the-data.md) | In MySQL, a missing `XA_RECOVER_ADMIN` was reported as damaged data | fixed |
| [core-1005](core-1005-large-packets-stop-in-mid-session.md) | If UDP stops passing large packets in mid-session, nobody moves to TCP | fixed |
| [core-2101](core-2101-a-quick-restart-before-any-commit.md) | A quick restart on a backup went unchecked until the agent had seen a commit | fixed |
| [core-2102](core-2102-no-leap-after-a-move.md) | After a move to another cluster, a restored ledger reused its indexes | fixed |
| [core-2103](core-2103-an-old-service-got-a-neighbours-parts.md) | A service of the earlier release stopped for a neighbour's parts | fixed |
| [lang-2008](lang-2008-a-pool-behind-a-pooler.md) | With a library's pool behind PgBouncer, a vote of no can leave a session read-only | fixed |
| [lang-2106](lang-2106-an-ignored-nested-transaction.md) | In Go, a function that ignored the refusal of a nested transaction committed without it | fixed |
| [limit-1](limit-1-a-sql-shard-checks-no-row.md) | A SQL shard does not check whose rows are written | fixed |
| [limit-5](limit-5-rows-under-the-wrong-tenant.md) | Joined PostgreSQL work committed rows under the wrong tenant | fixed |
| [limit-8](limit-8-a-migration-strands-an-abort.md) | A migration of a reservation's table kept an aborted part held | fixed |
| [limit-10](limit-10-a-handlers-locks-end-early.md) | In MariaDB, a handler's locks could end before the outcome | fixed |
| [limit-22](limit-22-another-shard-key.md) | A changed `WithShardKey` leaves rows in the wrong shard | fixed |
| [limit-25](limit-25-nothing-is-pruned-while-a-member-is-away.md) | While an odd group's acceptor is away, nothing is pruned | open |
| [limit-27](limit-27-a-killed-move.md) | A killed `shard add` needs a person | fixed |
| [open-4](open-4-a-part-with-no-origin.md) | An abort of a part that `28b0bb78` made can delete another row after its table is replaced | fixed |
| [open-5](open-5-the-replica-role-passes-guards.md) | A writer in the replica role passed some of the reservations' guards | fixed |
| [open-6](open-6-a-sql-shard-checks-no-row.md) | A SQL shard does not check whose rows are written | fixed |
| [open-7](open-7-old-programs-at-a-split.md) | A program of `28b0bb78` that remains after a split can be answered wrongly | fixed |
| [open-11](open-11-a-setting-that-no-text-shows.md) | A setting that no text shows could commit another value than the plain database | fixed |
| [open-16](open-16-a-harmless-pause-of-triggers.md) | An aborted reservation stays held if triggers were disabled for a moment | open |
| [open-19](open-19-routines-that-are-not-amended.md) | A replica of `28b0bb78` could not abort a claim with routines that it made after `Migrate` | fixed |
| [open-21](open-21-a-lookup-for-no-service-waits.md) | A lookup whose first service does not exist gets no answer | partly open |
| [open-24](open-24-a-noticed-old-disk-loses-its-vote.md) | In an even group, an old disk that is noticed keeps locks beside a majority | open |
| [open-26](open-26-more-is-admitted-than-can-be-finished.md) | A process is given more than its store can finish in five seconds | partly open |
| [open-28](open-28-a-service-that-is-down-after-a-blackout.md) | After a majority has restarted, a service that is down keeps the others' locks | open |
| [open-33](open-33-a-first-move-holds-up-work.md) | A SQL service's first move holds up its other work | open |
| [open-34](open-34-slow-moves-in-mariadb.md) | Under load, `shard add` is slow in MariaDB | open |
| [open-35](open-35-a-killed-move-leaves-slots-closed.md) | A killed `shard add` leaves slots closed | fixed |
| [open-36](open-36-a-handler-finds-no-shard.md) | A handler's joined call finds no other shard while the first is down | open |
| [ops-2001](ops-2001-upgraded-keys-stay-behind.md) | A move leaves an upgraded store's keys behind | fixed |
| [ops-2002](ops-2002-a-first-shard-as-the-whole.md) | In a new cluster, a first shard without its setting serves as the whole service | fixed |
| [ops-2003](ops-2003-a-rerun-deletes-the-only-copy.md) | After its target is restored, `shard add` deletes the only copy of a slot's rows | fixed |
| [ops-2005](ops-2005-a-move-stops-a-neighbour.md) | A first move stops another service in the same store | fixed |
| [ops-2007](ops-2007-a-repair-does-not-drain.md) | A repair does not wait for a restored shard's held parts | fixed |
| [ops-2008](ops-2008-a-generation-without-the-setting.md) | A restored first shard without `KEELWRIGHT_SHARDED` serves as the whole service | fixed |
| [outside-1007](outside-1007-a-collation-garbles-keys.md) | In MariaDB, a connection's collation garbled keys, results and events | fixed |
| [outside-1008](outside-1008-the-fence-reads-another-slot.md) | In MariaDB, a connection's collation makes a move lose rows | fixed |
| [part-1103](part-1103-an-untold-abort-holds-up-new-work.md) | An old abort that cannot be told holds up a restarted service | open |
| [shard-1001](shard-1001-an-update-at-a-refused-shard.md) | A restored embedded shard confirms an `Update` before it is refused | fixed |
| [shard-1002](shard-1002-a-write-to-another-slot.md) | A move loses a write to another slot's row | fixed |
| [shard-1003](shard-1003-a-trigger-cannot-see-the-doubt.md) | A restored SQL shard takes outside writes, and the repair deletes them | fixed |
| [shard-1004](shard-1004-a-replica-outlives-a-restore.md) | A replica that outlives a lossy failover serves slots that were given away | fixed |
| [shard-1006](shard-1006-restored-into-a-new-cluster.md) | Shards that are restored into a new cluster doubt nothing | fixed |
| [shard-1007](shard-1007-emptied-slots-are-not-named.md) | A repair opens slots without their rows, and never names them | fixed |
| [shard-1008](shard-1008-a-lost-disk-comes-back.md) | A repair deletes the rows of a disk that comes back after a later move | fixed |
| [shard-1009](shard-1009-a-transaction-from-before-the-split.md) | A move loses a write whose database transaction began before the split | fixed |
| [shard-1010](shard-1010-joined-calls-go-to-a-dead-shard.md) | A client's joined calls never reach a slot's new owner while the former is down | fixed |
| [shard-1011](shard-1011-await-across-a-move-and-a-restore.md) | After a restore across a move, `Await` misjudges what was lost | fixed |
| [shard-1012](shard-1012-a-refused-split.md) | A refused split changes an embedded store, so that `Update` fails | fixed |
| [shard-2101](shard-2101-a-foreign-key-reaches-a-row-that-stays.md) | A foreign key's action changes a row whose slot stays | fixed |
| [shard-2102](shard-2102-the-first-shards-backup-of-an-emptied-slot.md) | A repair deletes the first shard's backup of a slot that was emptied | fixed |
| [shard-2103](shard-2103-the-guards-user-is-dropped.md) | Every write fails once the user that made the guard is dropped | fixed |
| [shard-2104](shard-2104-a-later-table-has-no-guard.md) | A table that is declared after the split has no guard | fixed |
| [shard-2105](shard-2105-a-deletion-outlasts-its-lease.md) | A large deletion outlasts its lease, and is tried for ever | fixed |
| [shard-2106](shard-2106-the-guard-lacks-a-schema.md) | The guard fails every write if `keelwright_slot` uses another schema | fixed |
| [sql-1014](sql-1014-a-step-and-a-call-at-two-replicas.md) | With several replicas, a `Run` that makes both a step and a joined call of one service can fail | partly open |
| [sql-1017](sql-1017-sold-out-of-what-a-custom-held.md) | `Take` said "sold out" of stock that a `Custom` only held | fixed |
| [user-1007](user-1007-gorm-upsert-ids.md) | With the guide's GORM line for MariaDB, an upsert returned other rows' ids | fixed |
| [core-1004](core-1004-a-crash-loop-stops-a-group.md) | One acceptor in a crash loop can stop a group of six | fixed |
| [guard-2101](guard-2101-a-cancellation-revoked-an-active-group.md) | `add --cancel` revoked a group that became active while it ran | fixed |
| [guard-2102](guard-2102-an-interrupted-cancellation.md) | An interrupted `add --cancel` could not be finished | fixed |
| [guard-2103](guard-2103-a-revoked-service-stays-listed.md) | A service that was revoked by its file cannot be removed once the CA has been rotated | partly open |
| [guard-2104](guard-2104-another-copy-used-a-cancelled-number.md) | After a cancellation from another copy of the folder, `add` issued revoked keys and hung | fixed |
| [guard-2105](guard-2105-lookup-refused-begins-reply.md) | The agent's `Lookup` refused `Begin`'s reply if that had a copy | fixed |
| [guard-2107](guard-2107-an-earlier-replace-was-barred.md) | With external certificates, a replacement that `9d016a19`'s command began could not be finished | fixed |
| [lang-1001](lang-1001-a-batch-reported-rows-that-were-undone.md) | A JDBC batch reported rows that had been undone | fixed |
| [lang-1002](lang-1002-a-routes-handle-called-out-of-run.md) | A call through a route's handle outlasted the abort of its `run` | fixed |
| [lang-1003](lang-1003-a-second-handler-ran-outside.md) | A second wrapped handler of a joined request ran outside the transaction | fixed |
| [lang-1004](lang-1004-a-pools-listener-missed-its-caller.md) | A pool's listener did not see the handler, so a write went to another tenant | fixed |
| [lang-1007](lang-1007-values-were-read-late.md) | A joined client of `pg` read a query's values late | fixed |
| [lang-1008](lang-1008-a-generator-reused-its-row.md) | `executemany` wrote a generator's last row every time | fixed |
| [lang-1009](lang-1009-hooks-ran-with-no-connection.md) | Spring's hooks ran before the outcome when it had no connection to commit | fixed |
| [lang-2002](lang-2002-an-object-of-a-lost-try.md) | SQLAlchemy did not save again what a lost try had saved | fixed |
| [lang-2003](lang-2003-a-mappers-cache-kept-an-abort.md) | Hibernate's shared cache kept an aborted transaction's values | fixed |
| [lang-2005](lang-2005-an-interceptor-inside-the-boundary.md) | An interceptor after `ServerOptions` was inside the handler's boundary | fixed |
| [lang-2006](lang-2006-a-full-pool-lost-the-context.md) | A handler's query on another `pg.Pool` passed while that pool was full | fixed |
| [lang-2101](lang-2101-a-library-believed-a-receipt.md) | A library believed receipts that came with a server error | fixed |
| [lang-2102](lang-2102-a-listener-ended-the-process.md) | A pool's listener ended a Node process | fixed |
| [lang-2103](lang-2103-a-pools-subclass-was-passed-over.md) | A handle went round a pool's subclass that chose the tenant | fixed |
| [lang-2104](lang-2104-a-large-argument-hid-a-handle.md) | A thread's large argument hid its handle | fixed |
| [lang-2105](lang-2105-a-refused-request-lost-its-ticket.md) | A WSGI request that was repeated after a refusal ran as an ordinary one | fixed |
| [lang-2107](lang-2107-a-reused-key-looked-worth-retrying.md) | A library could not tell a reused key from a lost answer | partly open |
| [lang-2108](lang-2108-a-unary-method-as-a-stream.md) | A unary gRPC method that was called as a stream always aborted | fixed |
| [limit-6](limit-6-a-replica-without-keelwright.md) | A joined call to a replica without Keelwright was told that nothing was applied | fixed, but for a limit |
| [limit-7](limit-7-a-task-was-not-waited-for.md) | Python committed half a handler that did not wait for its task | a limit |
| [limit-17](limit-17-a-timeout-on-allof.md) | In Java, a call counted twice if it was sent again after a timeout on `allOf` | fixed |
| [limit-18](limit-18-join-in-middleware.md) | `Join` in middleware can commit half a handler | a limit |
| [limit-33](limit-33-a-later-call-finds-its-replica-by-chance.md) | A later joined call finds its replica only by chance | open |
| [limit-34](limit-34-a-temporary-table-looks-like-a-migration.md) | In MySQL, anybody's temporary table makes transactions wait | open |
| [open-12](open-12-a-kept-outside-context.md) | A write with a kept `Outside` context outlasts an abort | fixed, but for a limit |
| [open-17](open-17-a-missing-part-holds-up-a-retirement.md) | A part that no store holds can keep `retire` from ending | fixed |
| [open-18](open-18-a-series-names-a-dead-disk.md) | In an even group, a series can name a dead disk for a healthy member | partly open |
| [open-20](open-20-invented-transactions-shut-others-out.md) | A service's invented transactions have others' work refused | fixed |
| [open-22](open-22-a-large-fleet-after-a-blackout.md) | With 4,000 endpoints on one machine, locks outlast five seconds after a blackout | open |
| [open-25](open-25-empty-acceptors-on-very-slow-disks.md) | On very slow disks, locks outlast five seconds when two acceptors start empty | open |
| [open-29](open-29-restarts-after-a-replacement.md) | If every member restarts after a replacement, older transactions wait as after a blackout | open |
| [open-30](open-30-work-behind-an-agent-outlasted-its-lease.md) | Work behind an agent was open for more than three seconds | open |
| [open-31](open-31-bystanders-of-a-slow-service-failed.md) | Bookings that touched no faulty service failed beside a slow one | no bug |
| [open-32](open-32-separate-clients-conflict-on-hot-rows.md) | Separate clients that take the same rows mostly fail with conflicts | open |
| [open-40](open-40-a-quick-release-has-work-refused.md) | While a release starts thousands of processes, much work is refused | open |
| [open-42](open-42-some-vetoes-are-never-pruned.md) | Some vetoes and floors are never pruned | open |
| [read-6](read-6-a-late-import-was-unguarded.md) | A handler that was the first to import psycopg wrote unguarded | fixed |
| [record-1004](record-1004-a-redirect-is-a-ninth-try.md) | After slots have moved, `Run` calls its function more than eight times | open |
| [sql-2101](sql-2101-relays-took-the-lease-from-each-other.md) | After a broker's outage, relays took the lease from each other and published nothing | fixed |
| [sql-2102](sql-2102-a-stale-write-that-changed-nothing.md) | A stale write passed if a part had taken just the stated difference | fixed |
| [sql-2103](sql-2103-a-guard-stopped-the-earlier-release.md) | A new guard made replicas of `9d016a19` refuse a table with a deferrable key | fixed |
| [sql-2104](sql-2104-a-batch-erased-a-poolers-setting.md) | A batch erased a pooled session's own custom settings | fixed |
| [sql-2105](sql-2105-an-outcome-starved-behind-claims.md) | An outcome starved behind ever newer claims | fixed |
| [stress-1001](stress-1001-an-overload-of-keyed-calls.md) | With many clients, an overload of keyed calls stops nearly all commits | partly open |
| [user-1005](user-1005-a-path-was-escaped-afresh.md) | A Go service refused a joined path with a bar or a caret | fixed |
| [user-1008](user-1008-close-discarded-a-handlers-work.md) | TypeScript's `close` discarded a handler's work before its vote | fixed |
| [case-1003](case-1003-the-guides-backup-cannot-be-restored.md) | The guide's backup of MariaDB and MySQL could not be restored | fixed |
| [case-1010](case-1010-a-crash-spoils-the-binary-log.md) | After a crash of MariaDB, the guide's backup could not be replayed | fixed |
| [core-2201](core-2201-a-refused-shard-answered-as-the-whole.md) | A shard that was refused on an empty volume answered as the whole service | fixed |
| [core-2202](core-2202-a-reference-made-during-a-move.md) | A move changed a row whose reference was written while the slot moved | fixed |
| [core-2203](core-2203-a-move-missed-some-foreign-keys.md) | A move changed a row through a foreign key that it did not look for | fixed |
| [core-2204](core-2204-a-backup-in-a-new-cluster-reused-indexes.md) | A backup that joined a new cluster gave its ledger's indexes out again | fixed |
| [guard-2106](guard-2106-a-revoked-acceptors-layout-is-kept.md) | Commands and the console keep a revoked acceptor's layout | fixed |
| [limit-11](limit-11-a-standby-that-does-not-apply.md) | A standby that does not apply or sync is counted as holding votes | fixed |
| [limit-13](limit-13-old-processes-are-trusted-to-be-gone.md) | Processes of an earlier release are trusted to be gone | fixed |
| [open-3](open-3-a-kill-that-is-counted-early.md) | In MariaDB, a `KILL` that is counted early could end a wait for the standby unseen | fixed |
| [open-10](open-10-another-programs-long-format.md) | On MySQL, another program's long XA format makes a crash lose votes | a limit |
| [record-2001](record-2001-a-replica-loses-its-connections.md) | A MariaDB or MySQL replica that was cut off past the retention lost its connections for good | fixed |
| [record-2007](record-2007-failing-work-keeps-a-standby-behind.md) | Failing work kept a MySQL standby behind, so the service stayed down | fixed |
| [shard-2301](shard-2301-a-slow-drain-outlasted-its-lease.md) | On a slow MariaDB or MySQL server, a drain outlasted its lease | fixed |
| [shard-2302](shard-2302-the-agents-store-claimed-slots.md) | The agent's store claimed to have slots whatever its records were | fixed |
| [sql-1018](sql-1018-a-procedure-keeps-an-aborted-parts-locks.md) | In MySQL, an aborted part kept its locks for as long as its procedure ran | fixed |
| [sql-2106](sql-2106-columns-taken-for-a-shared-lock.md) | A handler that named the columns `mode` and `share` was refused as taking a shared lock | fixed |
| [user-1006](user-1006-the-guides-backup-cannot-be-restored.md) | The guide's backup of MariaDB did not restore to its pause | fixed |
| [sql-2205](sql-2205-a-held-part-blocks-a-restore.md) | A dump cannot be loaded into a server that still holds a part | fixed |
| [sql-2206](sql-2206-a-vertical-tab-hid-a-shared-lock.md) | A vertical tab hid `LOCK IN SHARE MODE` | fixed |
| [record-2201](record-2201-a-service-is-slow-to-return-after-a-crash.md) | After MySQL restarts, its service can be refused as unreachable for over five seconds | open |
| [sql-2201](sql-2201-one-counter-hid-a-stale-write-to-another.md) | A change to one counter hid a stale write to another | fixed |
| [sql-2202](sql-2202-a-setting-with-a-built-name-reached-other-parts.md) | A setting reached other parts if a stored expression built its name | fixed |
| [sql-2203](sql-2203-a-privileged-setting-stopped-a-commit.md) | A commit was never applied if it made a privileged setting | fixed |
| [sql-2204](sql-2204-a-second-services-deferred-key-had-no-guard.md) | An abort deleted a committed row whose table had deferred keys to two services' claims | fixed |
| [flake-1](flake-1-a-successor-was-killed-too-early.md) | The audit's `groups` killed a successor too early | fixed |
| [flake-2](flake-2-a-late-prepare-was-taken-for-the-next.md) | The audit took a late prepare for the next call's | fixed |
| [loose-5](loose-5-any-group-excused-a-lookup.md) | A restart in any group excused a lookup | fixed |
| [loose-6](loose-6-an-excuse-hid-core-14.md) | An excuse hid the waits of core-14 | fixed |
| [loose-10](loose-10-threaded-python-met-one-script.md) | Threaded Python met only one script of faults | fixed |
| [loose-11](loose-11-no-least-share-on-a-hot-row.md) | Nothing bounded the refusals on a hot row | fixed |
| [loose-13](loose-13-two-outcomes-without-a-bad-disk.md) | The simulator allowed two outcomes with no bad disk | fixed |
| [loose-14](loose-14-a-lease-got-extra-time.md) | A lease got more than its three seconds | fixed |
| [loose-18](loose-18-an-upgrade-wanted-fewer-commits.md) | The rolling upgrade wanted four commits in place of eight | fixed |
| [loose-20](loose-20-a-store-with-only-its-name.md) | No test had a store that had only its name | fixed |
| [open-45](open-45-tests-skipped-in-silence.md) | Some tests skipped themselves in silence | fixed |
| [guard-3101](guard-3101-an-active-group-was-replaced-as-joining.md) | `replace` took an active group for a joining one | fixed |
| [guard-3102](guard-3102-a-service-keeps-a-revoked-layout.md) | A service or client keeps a revoked acceptor's layout | fixed |
| [lang-3001](lang-3001-a-stale-write-that-changed-the-key.md) | A stale write erased a commit if it also changed the row's key | fixed |
| [lang-3002](lang-3002-a-rollback-dropped-a-change.md) | SQLAlchemy dropped a change after a conflict, and the rest committed | fixed |
| [lang-3003](lang-3003-two-aborts-waited-for-each-other.md) | Two aborts waited for each other's claims for ever | fixed |
| [lang-3004](lang-3004-a-load-filled-the-shared-cache.md) | Hibernate's shared cache kept an aborted value that it had only read | fixed |
| [lang-3005](lang-3005-eager-tasks-broke-anyio.md) | Python's task factory broke anyio on a loop with eager tasks | fixed |
| [lang-3006](lang-3006-code-caught-a-guards-refusal.md) | A part committed without a write, because its code had caught a guard's refusal | fixed |
| [lang-3007](lang-3007-a-trigger-lost-its-writes-under-load.md) | Under plain load, a trigger that caught every error lost nearly all its writes | fixed |
| [lang-3008](lang-3008-a-trial-had-a-setting-that-the-commit-lacked.md) | A commit was never applied if its trial had passed on a setting that `Reserve` made | fixed |
| [limit-30](limit-30-a-mistyped-lookup-waits-an-hour.md) | After a majority's restart, a lookup for a mistyped service waited for the whole retention | fixed |
| [ops-3001](ops-3001-a-repair-hid-an-old-shards-loss.md) | A repair emptied the slots of an earlier release's shard, and said nothing | fixed |
| [record-3001](record-3001-a-decline-at-another-replica.md) | A step committed though another replica declined the next call | fixed |
| [shard-3901](shard-3901-a-trigger-passed-the-guard-in-a-move.md) | A trigger that a move set off could write another shard's row | fixed |
| [core-3101](core-3101-slow-steps-looked-like-a-queue.md) | A healthy service with quick and slow steps refused a third of them | fixed |
| [core-3102](core-3102-one-stall-cut-a-services-limit.md) | One stall, or sixteen hung steps, cut a service's limit for everybody | fixed |
| [core-3103](core-3103-a-move-gave-an-entry-twice.md) | A move that lost nothing gave a ledger's consumer an entry twice | fixed |
| [core-3104](core-3104-an-idle-service-vouched-for-the-ledger.md) | One service's check let a restored ledger reuse another's lost indexes | fixed |
| [core-3105](core-3105-a-new-group-gave-no-name.md) | A group that began on empty volumes admitted no service until its last member started | fixed |
| [guard-3103](guard-3103-an-emptied-disk-gave-a-name-away.md) | An emptied disk helped an empty store to a service's name, and a key committed twice | fixed |
| [lang-3101](lang-3101-a-cancelled-call-with-an-older-agent.md) | With the agent of 9d016a19, a cancelled Python call counted beside its repeat | fixed |
| [lang-3102](lang-3102-an-older-library-with-the-new-agent.md) | The Python library of 9d016a19, with a newer agent, does not retry a conflict that cancels another call | no bug |
| [lang-3103](lang-3103-a-request-that-was-turned-away.md) | A request that a framework turned away with 422 was reported as escaped | open |
| [lang-3104](lang-3104-different-calls-were-taken-for-a-repeat.md) | Java took calls for a repeat that differed in their headers, or were both used | open |
| [lang-3105](lang-3105-a-hooks-query-got-gorms-zone.md) | A plain query in one of GORM's hooks read a timestamp in GORM's zone | fixed |
| [lang-3106](lang-3106-join-around-a-timeout-handler.md) | `Join` around `http.TimeoutHandler` could still commit half a handler | fixed |
| [lang-3107](lang-3107-the-outside-context-of-run.md) | A function that means to use the `Outside` context of its `Run` now aborts | no bug |
| [lang-3108](lang-3108-a-change-that-was-made-again.md) | SQLAlchemy refused a retry that had made its change again | open |
| [lang-3109](lang-3109-a-call-that-was-never-sent.md) | A Python call that was cancelled before it was sent ended its transaction's retries | fixed |
| [lang-3110](lang-3110-a-known-commit-was-withheld.md) | A repeat of a committed key got *unknown* if a check before the handler answered 409 | fixed |
| [lang-3111](lang-3111-a-drained-stream-met-a-codec.md) | Draining a gRPC stream crashed a caller that has its own codec | fixed |
| [open-9](open-9-old-disks-in-quick-succession.md) | More than F disks can go back before the group has caught up | open |
| [ops-3002](ops-3002-an-old-repair-left-no-record.md) | A repair deleted the only copy of slots that an earlier release had emptied | fixed |
| [ops-3003](ops-3003-a-refused-move-left-its-copy.md) | A move that was refused left its copy, and no pause could begin | fixed |
| [ops-3004](ops-3004-a-shard-kept-locking-its-table.md) | A PostgreSQL shard that lacked `TRIGGER` locked its table every two seconds | fixed |
| [record-3002](record-3002-a-clock-that-went-back-stopped-the-outbox.md) | The outbox stood still after the database's clock went back | fixed |
| [sql-3101](sql-3101-a-stopped-standby-stops-the-service.md) | Plain load on a unique index stops MariaDB's standbys, and with them the service | open |
| [sql-3102](sql-3102-the-outbox-counted-a-stopped-standby.md) | The outbox published an event that a stopped standby had only received | fixed |
| [sql-3103](sql-3103-a-start-waits-for-a-standby-that-is-behind.md) | A service that restarts keeps a committed part's locks while its standby is behind | open |
| [sql-3104](sql-3104-a-word-counted-as-unread-code.md) | In MariaDB, the word "execute" in a comment or a string got a step refused | fixed |
| [sql-3105](sql-3105-a-childs-triggers-kept-the-store-from-opening.md) | After a child table's triggers were enabled again, the store could not open | open |
| [sql-3106](sql-3106-a-reader-kept-the-store-from-opening.md) | After a partition was added, a long reader kept the store from opening | fixed |
| [sql-3107](sql-3107-two-servers-gave-the-same-tickets.md) | Two servers could give out the same tickets | fixed |
| [sql-3901](sql-3901-waiting-calls-keep-a-server-slow.md) | Calls that waited for a slow MySQL kept it slow | fixed |
| [sql-3902](sql-3902-a-slow-survey-looked-like-a-broken-connection.md) | A transaction that waited long for the catalog failed with "driver: bad connection" | fixed |
| [core-3106](core-3106-a-long-stall-is-taken-for-an-overload.md) | After a long stall, a service with slow steps refuses work for ten seconds | fixed |
| [record-3201](record-3201-a-repeat-of-a-committed-key-got-unknown.md) | A repeat of a committed key got *unknown* from a healthy cluster | open |
| [record-3301](record-3301-an-old-handler-hides-an-escape.md) | A handler of `9d016a19` hides that its call escaped | fixed |
| [sql-3301](sql-3301-a-route-wrote-and-answered-409.md) | A route with no wrapper writes and answers 409, and its caller is told that nothing was applied | fixed |
| [sql-3302](sql-3302-a-resent-call-counts-twice-again.md) | In Java, a call that is sent again after a timeout on `allOf` can still count twice | fixed |
| [sql-3303](sql-3303-a-retry-leaves-out-a-child.md) | In SQLAlchemy, a retry commits without a child that was added before `run` | fixed |
| [sql-3304](sql-3304-a-relay-cannot-see-the-stores-tickets.md) | A relay whose user cannot see `keelwright_flush` publishes what the standby has not applied | fixed |
| [sql-3305](sql-3305-maintenance-of-claims-fails-joined-calls.md) | Every joined call aborts while maintenance locks `keelwright_claim` | open |
| [check-4201](check-4201-a-missing-service-was-named-late.md) | A lookup took six seconds to say that its first service does not exist | fixed |
| [check-4202](check-4202-a-repeated-submit-waits-out-a-pause.md) | A repeated `Submit` waits out a pause, though its transaction is decided | open |
| [lang-4001](lang-4001-a-table-generator-gave-ids-twice.md) | After an abort, Hibernate's table generator gave the same ids twice | fixed |
| [lang-4002](lang-4002-a-retry-reused-an-entity.md) | With Hibernate, a retry erased a committed update or committed half a booking | fixed |
| [core-4101](core-4101-a-path-blocked-towards-the-dialer.md) | If only an acceptor's large packets were lost, nobody moved to TCP | fixed |
| [lang-4003](lang-4003-a-relay-took-another-services-events.md) | In a shared database, one service's relay took another's events | fixed |
| [lang-4004](lang-4004-a-key-outside-a-transaction.md) | Outside a transaction, a call with a key went to the first shard | fixed |
| [lang-4005](lang-4005-a-new-shard-took-others-rows.md) | A new SQL shard took other shards' rows until it was admitted | partly open |
| [lang-4006](lang-4006-an-ignored-refusal-at-a-shard.md) | A function that ignored a shard's refusal of its direct write committed the rest | fixed |
| [ops-4001](ops-4001-a-move-dropped-an-heirs-columns.md) | A move dropped the columns of a table that inherits from a sharded one | fixed |
| [ops-4002](ops-4002-a-repeated-move-hid-a-loss.md) | After a move was made again, a repair hid a restored target's loss | fixed |
| [ops-4003](ops-4003-status-passed-a-store-that-took-no-work.md) | `status NAME` exited with 0 while nothing could commit at that service | fixed |
| [ops-4004](ops-4004-a-replica-confirmed-an-emptied-slot.md) | For two seconds after a repair, a shard's other replicas confirmed lost changes | fixed |
| [ops-4005](ops-4005-a-rewrite-replaced-a-link.md) | Rewriting the authority or a profile replaced its symbolic link, and its owner | fixed |
| [record-4001](record-4001-names-of-different-generations.md) | A backup was served if its credential's names had different generations | fixed |
| [record-4003](record-4003-a-lost-groups-member-held-up-keys.md) | One member of a lost group returned, and every keyed call hung | fixed |
| [record-4004](record-4004-a-word-that-never-worked.md) | A refusal named a word that never worked | fixed |
| [check-4203](check-4203-a-no-whose-veto-failed.md) | The audit took a no for final although its veto had failed | fixed |
| [core-4102](core-4102-a-trickle-shrank-the-window.md) | After a trickle, most of a burst was aborted at a store with no queue | fixed |
| [core-4103](core-4103-an-update-just-after-start.md) | An update just after `Start` was confirmed off the record | fixed |
| [core-4104](core-4104-a-tickets-sync-used-up-the-lease.md) | On a slow disk, the embedded store's tickets used up the lease | open |
| [ops-4101](ops-4101-an-emptied-backup-outranked-a-move.md) | A backup of slots that had been emptied passed for a move that was made again | fixed |
| [ops-4102](ops-4102-listeners-were-run-on-their-own-output.md) | A `do_connect` listener that used `setdefault` still chose the wrong tenant | fixed |
| [ops-4103](ops-4103-a-linked-authority-had-two-locks.md) | A linked authority had two locks, so issued keys missed the ledger | fixed |
| [ops-4104](ops-4104-status-failed-for-an-unused-shard.md) | `status NAME` fails for a stopped shard that never had a slot | fixed |
| [part-4201](part-4201-shown-parts-are-late.md) | Parts that are shown first are late on very long links and slow disks | open |
| [record-4002](record-4002-an-overload-sustained-itself.md) | After one stall, a service refused most steps for as long as the load lasted | fixed |
| [sql-4101](sql-4101-a-new-name-stranded-events.md) | After a credential gained a name, its earlier events were never published | fixed |
| [sql-4102](sql-4102-a-failed-guard-ended-the-wait.md) | A new shard's pool stopped waiting when its guard had failed | fixed |
| [sql-4103](sql-4103-an-heir-with-its-parents-name.md) | A move took an heir for its parent if the two had one name | fixed |
| [sql-4104](sql-4104-earlier-events-have-no-owner.md) | In a shared database, events that 9d016a19 left go to any service's broker | fixed |
| [sql-4105](sql-4105-a-start-waits-for-a-standby-out-of-reach.md) | A PostgreSQL service that starts keeps its held parts' locks while no standby counts | open |
| [core-4111](core-4111-a-noticed-disk-voted-beside-a-silent-one.md) | A noticed old disk and a silent one aborted a told commit | fixed |
| [ops-4006](ops-4006-serving-beside-hung-disks.md) | An acceptor said that it served while a majority's disks hung | fixed |
| [record-4005](record-4005-a-new-disk-called-a-service-invalid.md) | After one disk was emptied, `Run` called a service that was only down invalid | fixed |
| [time-4201](time-4201-parts-without-room-were-vetoed-slowly.md) | After a blackout on a starved machine, the window made locks last longer | partly open |
| [core-4302](core-4302-a-logged-remedy-changed-ids.md) | The statement that a relay logged had events published under two ids | fixed |
| [core-4401](core-4401-a-seat-goes-to-a-lost-disk.md) | An even group gives an absent member's seat to a disk that it lost long ago | fixed |
| [core-4402](core-4402-a-first-start-beside-an-emptied-disk.md) | A service's first start waits while every majority includes an emptied disk | fixed |
| [core-4403](core-4403-refusals-beside-a-starved-service.md) | Work was refused as too busy beside a SQL service that was short of CPU | open |
| [core-4301](core-4301-a-replica-in-a-minority-got-work.md) | A replica that reached only a minority got work on which it could never vote | fixed |
| [check-4204](check-4204-late-beside-a-flood-of-lookups.md) | Beside a client's flood of lookups, other work is refused and a lock is late | fixed |
| [record-4301](record-4301-replicas-named-a-round-word.md) | Replicas that were refused together named words that were not random | fixed |
| [core-4404](core-4404-a-lock-stayed-beside-a-damaged-log.md) | A lock stayed held beside a damaged log and a member that had never run | fixed |
| [lang-5001](lang-5001-an-own-child-was-taken-for-an-orphan.md) | An abort took its part's own child for an orphan, and was never applied | fixed |
| [lang-5002](lang-5002-the-look-for-orphans-read-too-much.md) | The look for orphans ran a table's policies and read its heirs | fixed |
| [lang-5003](lang-5003-an-escaped-call-and-a-key-at-a-shard.md) | With a key at a later shard, every retry sent an escaped call again | fixed |
| [lang-5004](lang-5004-a-repeat-confirmed-a-lost-change.md) | Between a shard's restore and its repair, a keyed repeat confirmed a change that no shard had | fixed |
| [lang-5005](lang-5005-events-of-two-shards-lose-their-order.md) | After a split, events with one topic and key are published out of order | fixed |
| [lang-5011](lang-5011-a-bad-key-did-not-fail-the-try.md) | A joined call with a bad shard key was left out, and the rest committed | fixed |
| [lang-5012](lang-5012-a-shared-prisma-batch-escapes.md) | A shared Prisma client's batch can pass the guard in another request's context | fixed |
| [lang-5013](lang-5013-an-oversized-request-is-called-escaped.md) | A request that gRPC cannot read is reported as escaped | open |
| [ops-5001](ops-5001-an-unused-shard-stopped-every-pause.md) | After a split was called off, the service could never be paused | fixed |
| [ops-5002](ops-5002-the-replica-role-passed-a-shards-guard.md) | A PostgreSQL shard confirmed another shard's rows in the replica role | fixed |
| [ops-5003](ops-5003-a-restored-shard-was-ready-unguarded.md) | A restored SQL shard was ready although its guard had failed | fixed |
| [ops-5004](ops-5004-a-receipt-from-an-abandoned-past.md) | A move's source that was restored from an abandoned past confirmed rows that no shard had | fixed |
| [ops-5005](ops-5005-a-restored-former-owner-confirmed-again.md) | A former owner that was restored confirmed an emptied slot's changes again | fixed |
| [ops-5006](ops-5006-status-passed-a-revoked-shard.md) | `status NAME` passed while a revoked shard had half of the slots | fixed |
| [ops-5007](ops-5007-a-dump-of-a-standby.md) | The guide let a backup be dumped from a standby | fixed |
| [ops-5008](ops-5008-a-second-replacement-at-one-address.md) | A second `replace` at the same address revoked nothing, and waited | fixed |
| [ops-5009](ops-5009-rejoin-with-no-peer-to-ask.md) | `rejoin` takes a stale profile if no peer can answer | fixed |
| [record-5001](record-5001-waiting-tries-shut-the-gate.md) | Calls that waited for a lost group shut their client off from the other | fixed |
| [sql-5901](sql-5901-a-standby-with-slow-syncs.md) | A standby with slow syncs stops all of a service's commits | open |
| [core-5101](core-5101-a-new-acceptor-listed-a-revoked-shard.md) | After `add` or `replace`, `status NAME` failed for a revoked shard | fixed |
| [core-5102](core-5102-status-failed-whenever-a-pause-would.md) | Beside a revoked shard, `status NAME` failed whenever `pause` would | fixed |
| [ops-5010](ops-5010-a-reminder-of-a-second-loss-was-ignored.md) | A former owner that remembered one loss ignored the reminder of a later one | fixed |
| [ops-5011](ops-5011-a-restored-leftover-was-called-stale.md) | A repair deleted the only copy of an emptied slot, which a backup had as a leftover | fixed |
| [ops-5021](ops-5021-rotate-gave-a-replaced-machine-a-key.md) | `rotate` gave a replaced machine a valid key | fixed |
| [ops-5022](ops-5022-a-backup-from-another-clusters-move.md) | After a move was made again in a new cluster, a repair hides a restored target's loss | fixed |
| [ops-5023](ops-5023-a-keyed-call-in-a-pause-is-unknown.md) | The guide said that every call which a pause outlasts is busy | fixed |
| [record-5002](record-5002-a-commit-took-a-new-disks-word.md) | After one `rejoin`, `Commit` called a service that was only down invalid | fixed |
| [sql-5902](sql-5902-an-uncounted-cascade-had-no-look.md) | An abort cascaded to an orphan in a table with a trigger for each statement | fixed |
| [sql-5101](sql-5101-a-statement-trigger-was-counted.md) | An abort was never applied if one child's trigger for each statement wrote another | fixed |
| [core-5103](core-5103-a-reunited-majority-needs-its-services.md) | A bare majority that has lost touch needs the services of earlier transactions | open |
| [core-5104](core-5104-status-passed-a-missing-shard.md) | `status NAME` still passed in two cases where a shard was missing | fixed |
| [sql-5102](sql-5102-the-agent-hid-its-stores-methods.md) | A split stopped a neighbour that was behind an agent | fixed |
| [flake-3](flake-3-autovacuum-locked-a-tests-table.md) | Autovacuum locked a test's table | fixed |
| [sql-5105](sql-5105-status-passed-an-unguarded-shard.md) | `status` called a restored shard well while its guard was waiting | fixed |
| [shard-5101](shard-5101-giving-way-to-an-abandoned-move.md) | A shard that gave way to an abandoned move still confirmed the rows that it gave up | fixed |
| [shard-5102](shard-5102-a-new-shard-counted-as-a-restore.md) | After a service had grown twice, a shard's first restore ended `Await` for its earlier transactions | fixed |
| [shard-5103](shard-5103-a-move-to-fewer-shards.md) | A move that was made again to fewer shards got the same generation, and a repair hid a loss | fixed |
| [sql-5103](sql-5103-a-replica-starts-behind-maintenance.md) | A replica that starts while maintenance waits for its held part never finishes that part | open |
| [sql-5104](sql-5104-a-plain-pools-relay-counts-only-leases.md) | A relay of a pool from `sql.Open` takes another service's events, although the fence shows two services | fixed |
| [check-5001](check-5001-the-labs-stores-had-one-identity.md) | An acceptor's restart swamped services whose stores have one identity | fixed |
| [lang-5101](lang-5101-prismas-arguments-were-read-late.md) | Prisma's arguments were read a turn late | fixed |
| [record-5201](record-5201-a-step-took-a-lone-new-disks-word.md) | `Run` called a service invalid while only a new disk served | fixed |
| [record-7001](record-7001-a-slow-mysql-keeps-locks.md) | While an odd group's acceptor is away, a MySQL with slow commits keeps locks for eight seconds | open |
| [shard-5201](shard-5201-a-word-missed-the-current-epoch.md) | A store that is restored within two seconds of its last commit can need a second word | fixed |
| [core-5301](core-5301-short-sessions-get-no-floors.md) | While a neighbour is down, short sessions get no floors | fixed |
| [adopt-1](adopt-1-a-refused-store-took-writes.md) | A store that was refused went on taking ordinary writes | fixed |
| [lang-9001](lang-9001-typeorms-cache-was-used-in-a-transaction.md) | TypeORM's shared cache was read and filled inside a transaction | fixed |
| [lang-9002](lang-9002-a-lazy-relation-ended-the-process.md) | A lazy relation of TypeORM in a handler ended the Node process | fixed |
| [lang-9003](lang-9003-a-resent-delete-passed-for-unsent.md) | In Java, a `DELETE` that had run passed for one that was never sent | fixed |
| [lang-9004](lang-9004-a-committed-key-was-shown-as-aborted.md) | The console said only "aborted" of a key that had committed | fixed |
| [lang-9005](lang-9005-a-handler-under-a-shards-name.md) | A library could serve under a shard's name, and every payload then failed | fixed |
| [adopt-3](adopt-3-a-deployment-failed-second-calls.md) | A graceful deployment failed transactions that call a service twice | fixed |
| [adopt-4](adopt-4-status-passed-an-agent-with-no-application.md) | `keelwright status NAME` passed a service whose agent had no application | fixed |
| [adopt-5](adopt-5-a-decline-was-shown-as-a-fault.md) | A joined handler's decline was shown as a fault | partly open |
| [adopt-6](adopt-6-tables-from-a-dump-did-not-open.md) | Tables from a dump of the schema did not open | fixed |
| [adopt-7](adopt-7-mysql-crashes-if-it-detaches-votes.md) | With the guide's grants, joined overload crashed MySQL 8.4 | fixed |
| [core-6001](core-6001-a-zone-lost-its-last-writes.md) | One power cut in a zone turned told commits into aborts | fixed |
| [check-7101](check-7101-five-answers-presumed-by-luck.md) | After three of six restarted, an epoch's aborts were presumed by luck | fixed |
| [grow-2](grow-2-a-slow-service-fails-other-work.md) | With keys or in steps, a slow service failed bookings that did not need it | open in part, for steps |
| [report-9](report-9-wide-rows-moved-in-quadratic-time.md) | A slot of wide rows moved in quadratic time | partly open |
| [grow-3](grow-3-one-database-fails-every-service.md) | With one of three acceptors away, one database's outage failed most bookings of every service | fixed |
| [grow-4](grow-4-memory-grows-while-a-database-is-down.md) | While its database was down, a service's memory grew with every booking that it was sent | fixed |
| [guard-6001](guard-6001-the-agent-called-an-open-socket.md) | The agent called a service's socket that anybody could write to | fixed |
| [lang-6001](lang-6001-unwrapped-code-wrote-for-a-joined-call.md) | In TypeScript and Python, unwrapped code wrote for a joined call | fixed |
| [lang-6002](lang-6002-a-librarys-ticket-covered-no-body.md) | A library's ticket did not cover its body | fixed |
| [lang-6003](lang-6003-an-update-was-taken-for-a-counter.md) | Hibernate's ordinary updates were taken for a counter of ids | fixed |
| [report-1](report-1-the-pool-read-the-old-primary.md) | After a MySQL or MariaDB switchover, the pool denied confirmed writes | fixed |
| [report-2](report-2-the-binary-log-has-aborted-parts.md) | Readers of MariaDB's and MySQL's binary log see aborted parts | open |
| [report-3](report-3-a-new-password-left-a-part-locked.md) | After a change of the password, a committed part kept its locks | fixed |
| [report-4](report-4-an-upgraded-server-left-a-part-locked.md) | After an upgrade of its server, a service could not finish its parts | fixed |
| [report-7](report-7-the-relay-slowed-beside-an-old-snapshot.md) | Beside an old snapshot, the relay slowed with every event | fixed |
| [report-8](report-8-stuck-events-delayed-the-others.md) | A backlog of stuck events delayed every other topic | partly open |
| [report-5](report-5-an-idle-service-kept-its-database-busy.md) | An idle service kept its database busy | open |
| [review-1](review-1-a-broker-dropped-an-acknowledged-event.md) | A broker dropped an event that it had acknowledged | fixed |
| [review-2](review-2-a-standby-on-an-old-timeline.md) | A standby on an old timeline passed for a copy | fixed |
| [shard-6001](shard-6001-a-move-left-an-undeclared-table-behind.md) | A move left the rows of an undeclared table behind | fixed |
| [shard-6002](shard-6002-a-plain-call-read-the-wrong-shard.md) | A SQL shard answered a plain call for another shard's rows with nothing | fixed, but for a limit |
| [wrap-1](wrap-1-an-embedded-store-skipped-its-wrappers-checks.md) | A type that embedded a store had its `Prepare` skipped | fixed |
| [adopt-8](adopt-8-another-users-code-could-not-be-ended.md) | With the guide's grants, a part that hung in another user's procedure kept its locks | partly open |
| [guard-6002](guard-6002-any-client-could-fetch-a-result.md) | Any client could fetch another's result | fixed |
| [guard-6003](guard-6003-a-command-kept-a-revoked-layout-for-a-round.md) | A command kept a revoked acceptor's layout for one more round | fixed |
| [check-7001](check-7001-the-services-stood-in-below-a-forgotten-closing.md) | After earlier restarts, a zone's lost writes split a transaction | fixed |
| [check-7002](check-7002-one-request-runs-anothers-work.md) | Code that requests share runs one's work in another's transaction | a limit |
| [check-7003](check-7003-an-unread-routines-local-setting.md) | The local setting of a routine that cannot be read lasts until the vote | open |
| [core-7001](core-7001-a-rotation-revived-an-overlapping-credential.md) | A rotation revived a credential whose names had been changed | fixed |
| [core-7003](core-7003-a-new-shard-did-not-say-what-it-waited-for.md) | A new shard did not tell the mover what it waited for | fixed |
| [core-7002](core-7002-two-lost-writes-leave-no-room-for-another-disk.md) | Two disks that lose their last writes leave no room for another bad one | open |
| [core-7004](core-7004-a-pause-failed-in-an-acceptors-upgrade.md) | A pause failed once while an acceptor was upgraded inside it | open |
| [case-7001](case-7001-java-garbled-a-files-name.md) | In Java, a joined upload's file name was garbled | fixed |
| [case-7002](case-7002-a-stranger-was-told-to-doubt-a-commit.md) | A client of another name was told to doubt a commit | fixed |
| [case-7003](case-7003-an-administrators-trigger-stops-the-service.md) | In MariaDB and MySQL, an administrator's new trigger stops a running service | fixed |
| [case-7004](case-7004-a-handler-made-a-kept-context-new.md) | A server's handler made a kept context new | fixed |
| [case-7005](case-7005-tickets-stayed-on-the-old-primary.md) | After a MariaDB or MySQL switchover, joined calls failed until a restart | fixed |
| [case-7006](case-7006-outside-missed-a-lazy-query.md) | In TypeScript, `outside` did not cover a query builder's query | fixed |
| [mix-1](mix-1-an-unguarded-table-stopped-the-relay.md) | A table that a shard could not guard stopped its outbox | fixed |
| [mix-2](mix-2-keys-failed-serializable-work.md) | SERIALIZABLE work with unrelated keys failed through the table of claims | fixed |
| [mix-3](mix-3-a-repeated-deletion-stopped-a-move.md) | In MariaDB, a move stopped and blamed the function that deletes | fixed |
| [mix-4](mix-4-the-look-for-guards-has-a-price.md) | A shard's look for guards slows ordinary statements, and fails some | partly open |
| [mix-101](mix-101-a-replica-called-an-old-list-complete.md) | A replica that outlived a restore called the earlier restore's list complete | fixed |
| [mix-102](mix-102-a-repair-doubled-a-retry.md) | After two services were restored together, a repair applied a retry's work again | fixed |
| [mix-103](mix-103-a-repaired-key-answered-another-request.md) | A repaired key answered for another request | fixed |
| [mix-104](mix-104-a-lost-key-was-called-not-committed.md) | `keelwright key` called a lost key not committed | fixed |
| [mix-105](mix-105-on-prepare-failed-an-ordinary-request.md) | `OnPrepare` failed an ordinary request whose write had committed | fixed |
| [mix-106](mix-106-a-listed-key-never-expired.md) | A key that had once been listed as lost never expired | fixed |
| [mix-107](mix-107-an-empty-name-settled-every-service.md) | An empty name had `keelwright lost` settle every service | fixed |
| [mix-108](mix-108-a-lost-key-that-no-acceptor-knows.md) | A retry and a repair both apply, if no acceptor knew the lost key | fixed |
| [mix-109](mix-109-a-list-after-all-disks-were-lost.md) | After a group lost all its disks, a list was called complete | fixed |
| [adopt-2](adopt-2-a-lost-disk-could-not-return-at-its-address.md) | An acceptor that lost its profile with its disk could not return at its address | partly open |
| [time-8101](time-8101-saved-transactions-came-in-waves.md) | Under overload, saved transactions came in ever larger waves | fixed |
| [time-8102](time-8102-lookups-that-were-put-off-went-at-once.md) | Lookups that had been put off all went at once | partly open |
| [time-13001](time-13001-a-short-stall-had-begin-refuse.md) | After a short stall, `Begin` refused at once | partly open |
| [time-13002](time-13002-a-lost-question-made-a-mistyped-lookup-late.md) | A lookup for a service that does not exist was late after an acceptor's restart | partly open |
| [record-13003](record-13003-an-epoch-did-not-catch-up-in-time.md) | An epoch had not caught up five seconds after two old disks came back | open |
| [core-8201](core-8201-a-prepare-that-outlasts-the-retention.md) | A prepare that is delayed for longer than the retention can need an operator | open |
| [sql-9001](sql-9001-a-relay-behind-a-pooler-missed-its-standby.md) | A relay behind a pooler could not reach the synchronous standby | fixed |
| [sql-9002](sql-9002-events-waited-after-a-sequence-was-set-back.md) | Events waited for up to a minute after the outbox's sequence was set back | fixed |
| [sql-9003](sql-9003-a-check-passed-tables-that-did-not-open.md) | `database check` passed blank tables that did not open | fixed |
| [sql-9004](sql-9004-a-temporary-table-was-called-damage.md) | In MySQL, an abort asked for the repair of a temporary table | fixed |
| [sql-9005](sql-9005-a-deferred-trigger-takes-a-role-through-a-pooler.md) | Through a pooler, a part whose deferred trigger takes a role stays held | fixed |
| [sql-9006](sql-9006-a-malformed-connection-string-shows-its-password.md) | The error for a malformed connection string can show its password | fixed |
| [core-9001](core-9001-replace-left-a-spares-key-valid.md) | `replace` did not revoke a machine that the group had given the seat to | fixed |
| [core-9002](core-9002-a-waiting-spares-key-seemed-unused.md) | A waiting spare's key seemed not to be in use | fixed |
| [core-9003](core-9003-a-seat-was-taken-with-a-revoked-key.md) | A machine took a seat with the key that it had started with | fixed |
| [core-9004](core-9004-an-emptied-disk-cannot-find-spares.md) | An emptied disk cannot join a group whose other members are all spares | open |
| [core-9005](core-9005-a-half-agreed-change-holds-up-the-next.md) | A change of seat that is half agreed can keep a dead member's seat empty | open |
| [sql-10001](sql-10001-a-dump-left-out-a-tables-rows.md) | A store was admitted although a dump had left out one table's rows | fixed |
| [sql-10002](sql-10002-more-sql-outlived-its-pooled-session.md) | Through a pooler, two more kinds of SQL stayed in the session | fixed |
| [lang-10003](lang-10003-a-read-only-pool-was-ready.md) | The probe passed with a read-only pool | fixed |
| [lang-10004](lang-10004-a-time-out-gave-no-reason.md) | In Java, a step's time-out "gave no reason" | fixed |
| [shard-11001](shard-11001-a-repair-doubled-a-retry-whose-key-had-moved.md) | A repair doubled a retry whose key had moved | fixed |
| [shard-11002](shard-11002-a-lost-key-commits-again-after-a-move.md) | A lost key commits again after its slot has moved | fixed |
| [shard-12001](shard-12001-a-key-commits-again-at-its-former-owner.md) | A key committed again at the shard that had given it away | fixed |
| [shard-16001](shard-16001-a-keys-former-owner-had-no-part-in-the-retry.md) | A key committed again if its former owner had no part in the retry | fixed |
| [shard-16002](shard-16002-an-unlisted-key-with-no-copy-commits-again.md) | A lost key with no copy in reach commits again until it is listed | fixed |
| [sql-16003](sql-16003-a-move-made-the-claims-witness-expire.md) | A move made the claims' witness expire, and the shard then stopped | fixed |
| [sql-16004](sql-16004-harmless-triggers-are-refused-through-a-pooler.md) | Some harmless triggers and routines are refused through a pooler | open |
| [lang-11003](lang-11003-the-seals-header-had-no-upgrade-step.md) | The libraries' new header had no upgrade step | fixed |
| [record-14001](record-14001-a-twins-commit-was-called-lost.md) | After a restore, a twin's new commit was called lost | fixed |
| [record-14002](record-14002-lost-fails-beside-a-loaded-mysql.md) | `keelwright lost` can fail while its MySQL service is under load | open |
| [sql-17001](sql-17001-a-dead-replicas-aborts-waited-for-maintenance.md) | In MariaDB, a dead replica's aborted parts stayed held while its tables were optimized | open |
| [seeds-17002](seeds-17002-a-restored-store-was-served.md) | One group admits a backup that only another can turn away | fixed |
| [seeds-17003](seeds-17003-an-unchecked-store-denied-a-commit.md) | A store denied a commit before its check had ended | fixed |
| [core-17004](core-17004-a-full-acceptor-is-sent-its-backlog-again.md) | A full acceptor is sent its backlog again in every round trip | fixed |
| [disk-17005](disk-17005-a-quiet-archive-kept-dropped-lists.md) | A quiet archive kept lists that were dropped during their compaction | fixed |
| [core-17006](core-17006-an-old-profile-knows-only-the-first-group.md) | A service whose profile lists only a dead group keeps the other groups' locks | open |
| [core-17007](core-17007-an-outdated-mark-stopped-a-replica.md) | A replica that had heard of an accepted loss could still stop for its earlier mark | fixed |
| [seeds-17008](seeds-17008-a-thiefs-offer-hid-a-stores-name.md) | A thief's offer kept a store's name from being saved, and the store began work | fixed |
| [lead-28009](lead-28009-a-directory-that-could-not-be-locked.md) | Where `flock` failed, a second `Open` destroyed an embedded store | fixed |
| [core-20001](core-20001-moved-machines-locked-out-every-new-process.md) | Machines that had moved between seats twice locked out every process that started | fixed |
| [spec-27004](spec-27004-java-read-a-joined-form-differently.md) | Java committed garbled text from a joined form in Shift_JIS, Big5 or GBK | fixed |
| [report-26003](report-26003-a-restore-to-a-position-went-past-it.md) | The guide's restore of MySQL to a position replayed past it, and exited 0 | fixed |
| [report-26006](report-26006-a-restore-of-mysql-8-0-replayed-nothing.md) | On MySQL 8.0, the guide's restore to a point in time replayed nothing, and exited 0 | fixed |
| [ops-22007](ops-22007-a-replay-of-mysql-waited-for-itself.md) | The guide's restore of MySQL to a point in time stopped after a few hundred bookings | fixed |
| [load-24001](load-24001-a-closing-queued-its-commits-again.md) | A closing that had to wait queued the same commits again and again | fixed |
| [user-25009](user-25009-questions-about-keys-crowded-out-the-tries.md) | An overload of keyed calls nearly stopped a PostgreSQL service | fixed |
| [ops-32001](ops-32001-a-move-destroys-large-objects.md) | A move destroyed the large objects of the rows that it carried | fixed |
| [ops-32003](ops-32003-a-move-set-off-a-trigger.md) | A move set off a trigger for deleted rows, which freed sold seats | fixed |
| [ops-32103](ops-32103-a-move-sets-off-a-trigger-in-mysql.md) | In MariaDB and MySQL, a move sets off the triggers for new and deleted rows | open |
| [conn-31002](conn-31002-a-look-at-a-stream-lost-its-events.md) | A look at an interest stream lost the outbox's backlog | fixed |
| [conn-21004](conn-21004-a-read-only-primary-went-on-voting.md) | The PostgreSQL store voted on a primary that had been made read-only, and the switchover lost those commits | fixed |
| [conn-21003](conn-21003-the-pool-stayed-on-a-read-only-primary.md) | After a PostgreSQL switchover that left the old primary read-only, the pool denied confirmed writes | fixed |
| [conn-21001](conn-21001-a-pooled-connection-stayed-on-a-standby.md) | Through PgBouncer, the store's pool stayed on the old primary after that had become a standby | fixed |
| [report-26001](report-26001-a-pooled-connection-denied-confirmed-writes.md) | Behind PgBouncer, the store's pool denied confirmed writes after a switchover | fixed |
| [conn-21005](conn-21005-a-loan-kept-its-session-writable.md) | A loan left the application's session writable on a read-only server | fixed |
| [report-26004](report-26004-a-neighbours-read-only-flag-stopped-the-store.md) | Through PgBouncer, a read-only flag that another client left stopped the service | partly open |
| [user-25010](user-25010-a-read-only-spell-left-joined-calls-failing.md) | Behind PgBouncer, a short read-only spell left joined calls failing until a restart | fixed |
| [user-25005](user-25005-a-server-that-was-down-was-called-a-standby.md) | Behind PgBouncer, a database that was down was reported as a standby | fixed |
| [user-25011](user-25011-a-read-only-database-was-blamed-on-the-acceptors.md) | A read-only database was reported as a lost majority of acceptors | fixed |
| [conn-21002](conn-21002-waiters-filled-the-pooler.md) | Through PgBouncer, requests that waited for a held row kept its commit out for good | fixed |
| [report-26002](report-26002-twenty-waiters-kept-an-outcome-out.md) | Behind PgBouncer, twenty waiters kept an outcome from ever being applied | fixed |
| [conn-21006](conn-21006-an-outcome-waited-for-the-poolers-next-login.md) | With PgBouncer's defaults, a restart of one second kept locks for 14 s | fixed |
| [report-26005](report-26005-the-root-certificate-was-read-once.md) | A store never read its `sslrootcert` again | fixed |
| [spec-27002](spec-27002-only-the-first-hosts-password-was-read.md) | With several hosts, only the first one's line of the password file was read | fixed |
| [lead-28007](lead-28007-a-librarys-pool-on-a-copy-took-writes.md) | A library's pool on a stale copy took ordinary writes and denied commits | partly open |
| [conn-36001](conn-36001-a-neighbours-read-only-flag-stops-reservations.md) | Through PgBouncer, a read-only flag that another client leaves stops reservations | open |
| [user-25001](user-25001-a-restart-left-a-lost-key-free.md) | A lost key committed twice after the list, if an acceptor had restarted | fixed |
| [record-23001](record-23001-a-complete-list-lacked-keys.md) | A complete list lacked the keys of a coordinator that had restarted | fixed |
| [record-23005](record-23005-a-spilled-epoch-lost-its-keys.md) | An epoch that waited for an acceptor lost its commits' keys | fixed |
| [lead-28008](lead-28008-a-failed-retry-was-called-aborted.md) | After a restore, a retry that failed early was called aborted | fixed |
| [record-23002](record-23002-another-request-under-a-lost-key.md) | Another request under a lost key was told that it had committed | fixed |
| [record-23003](record-23003-a-clocks-jump-freed-lost-keys.md) | A jump of a restored service's clock freed its lost keys | fixed |
| [record-23004](record-23004-an-expired-key-was-called-lost.md) | After a restore, a key that had rightly expired was called lost | fixed |
| [record-23006](record-23006-settling-freed-the-keys-of-a-store-with-no-list.md) | A store that keeps no list forgot its lost keys when it was settled | fixed |
| [lead-28005](lead-28005-no-such-service-passed-for-no-copy.md) | After a restore, an acceptor's "no such service" passed for "no copy" | fixed |
| [ops-22001](ops-22001-a-move-hid-a-restore.md) | A move to another cluster hid a restore | fixed |
| [ops-22002](ops-22002-a-moved-backup-was-called-whole.md) | A backup that was moved in with `/backup` was called whole | fixed |
| [ops-22003](ops-22003-key-passed-over-a-revoked-service.md) | `keelwright key` said "not committed" while the key's service was revoked | fixed |
| [ops-22004](ops-22004-a-missing-receipt-was-listed.md) | `keelwright lost` listed commits that the store had | fixed |
| [ops-22005](ops-22005-a-restore-by-0.1.0-left-no-note.md) | A store that 0.1.0 had restored "has not been restored" | fixed |
| [ops-22006](ops-22006-key-denied-a-repair.md) | `keelwright key` said "not committed" of a repair that had committed | fixed |
| [ops-22008](ops-22008-lost-missed-an-absent-acceptors-last-commits.md) | `keelwright lost` missed the last commits of an acceptor that was away | fixed |
| [ops-22009](ops-22009-a-gap-was-dated-by-todays-retention.md) | `keelwright lost` named the wrong time as incomplete | fixed |
| [ops-22010](ops-22010-lost-failed-during-an-add.md) | `keelwright lost` failed while an `add` waited for its machines | fixed |
| [user-25003](user-25003-lost-was-slower-than-the-retention.md) | `keelwright lost` was slower than a busy service commits | fixed |
| [user-25004](user-25004-settling-blocked-an-order-that-nobody-had.md) | Settling blocked for good an order that every service had lost | fixed |
| [user-25008](user-25008-a-listed-part-was-called-expired.md) | A listed lost part was reported as `ErrExpired` | fixed |
| [keys-34001](keys-34001-a-forced-commit-is-on-no-list.md) | A forced commit is on no list, and leaves no gap | open |
| [record-30005](record-30005-a-repaired-runs-repeat-lacks-values.md) | After a repair, a repeat of a keyed `Run` succeeds without its other services' values | open |
| [record-30001](record-30001-one-acceptor-let-an-absent-services-outcome-expire.md) | One acceptor that has never met a service lets its outcome expire | open |
| [record-30002](record-30002-two-noticed-disks-of-four-keep-locks.md) | Two disks of four that lose their last writes keep locks, with every process up | open |
| [record-30003](record-30003-a-database-that-is-down-is-called-failed.md) | A service whose database has long been down is reported as *failed* | open |
| [record-30004](record-30004-catching-up-is-late-on-long-links.md) | On long links, a group is late to catch up after a blackout | open |
| [spec-27001](spec-27001-a-balancer-by-connections-fails-a-release.md) | Behind a balancer that works by connections, replacing a replica fails transactions | open |
| [report-6](report-6-another-databases-table-makes-votes-wait.md) | A table that is made in another database makes every transaction wait for the whole catalog | open |
| [console-29001](console-29001-late-commits-are-counted-as-failed.md) | The console counts a late commit as failed too | open |
| [console-29002](console-29002-a-handler-that-always-fails-is-healthy.md) | The console calls a service healthy though its handler always fails | open |
| [console-29003](console-29003-a-third-of-calls-fail-with-no-warning.md) | The console gives no warning of a handler that fails a third of its calls | open |
| [console-29004](console-29004-a-key-is-denied-while-an-acceptor-is-silent.md) | The console denies a recent key while the acceptor that knows it is silent | open |
| [console-29005](console-29005-the-rate-dips-when-a-coordinator-dies.md) | The console's rate of commits dips when a coordinator dies | open |
| [console-29006](console-29006-a-service-is-blamed-for-a-lost-majority.md) | The console blames a healthy service for a lost majority | open |
| [console-29007](console-29007-stale-figures-are-not-called-stale.md) | A page of a console that has stopped does not say that its figures are stale | open |
| [console-29008](console-29008-smaller-faults.md) | The console has seven smaller faults | open |
| [old-5](old-5-a-repeated-post-looks-unsent.md) | A call that ran looks unsent if its HTTP client repeats it | open |
| [old-6](old-6-a-new-machine-trusts-a-revoked-acceptor.md) | A service or client on a new machine trusts a revoked acceptor | open |
| [old-8](old-8-the-relay-trusts-an-unchecked-standby.md) | The relay can publish an event that a failover loses, or events out of order | open |
| [old-9](old-9-calls-that-the-libraries-cannot-see.md) | A call that timed out in Java still counts, and a mounted transport in Python goes round the transaction | partly open |
| [old-11](old-11-old-programs-that-nothing-refuses.md) | Nothing refuses some programs of earlier builds, and an earlier repair can have hidden a lost move | open |
| [old-12](old-12-mariadbs-binary-log-replays-a-commit-twice.md) | A replay of MariaDB's binary log can apply a commit twice | open |
| [old-14](old-14-a-java-call-with-expect-hung.md) | A joined call from Java with `Expect: 100-continue` hung once | open |
| [old-16](old-16-two-credentials-and-overlapping-names.md) | Two credentials can have honest work refused, and an earlier one can stop a store | open |
| [old-17](old-17-a-ticket-covers-no-grpc-message.md) | A ticket covers no gRPC message, and a result of 0.1.0 has no owner | open |
| [old-18](old-18-calls-wait-after-every-disk-is-lost.md) | After every acceptor's disk is lost, a few calls wait until their contexts end | open |
| [old-19](old-19-a-crowd-on-sockets-is-late.md) | The audit's crowds have late answers | open |
| [old-20](old-20-the-libraries-scenarios-are-late.md) | The audit's scenarios of the libraries failed on time | open |
| [old-21](old-21-late-answers-beside-an-old-disks-backlog.md) | Answers were late beside an old disk's backlog | open |
| [old-22](old-22-a-running-service-was-called-unreachable.md) | A running service was called unreachable, and a series outlived a restart | open |
| [old-23](old-23-a-joined-grpc-call-was-called-escaped.md) | A gRPC call was reported as escaped though every server had Keelwright | open |
| [old-24](old-24-audit-runs-that-missed-their-times.md) | Runs of the audit missed their times on crowded cores | open |
| [old-25](old-25-an-acceptor-uses-more-memory-than-the-guide-says.md) | An acceptor uses more memory than the guide says | open |
| [old-26](old-26-postgresql-refuses-most-of-the-full-rate.md) | With PostgreSQL, most of the full rate is refused before any fault | open |
| [old-27](old-27-bursts-of-refusals-with-no-fault.md) | Calls are refused in bursts with no fault, and two waits have grown | open |
| [old-29](old-29-bystanders-of-a-slow-service-failed.md) | Over 1% of a slow service's bystanders failed | open |
| [old-30](old-30-one-acceptor-coordinates-a-crowd.md) | With hundreds of busy processes, one acceptor coordinates everything | open |
| [old-31](old-31-a-sudden-load-multiplies-the-packets.md) | With thousands of SQL replicas, a sudden load multiplies the packets | open |
| [lead-28001](lead-28001-a-late-layout-hid-a-group.md) | A service whose layout was late served a backup, and a key committed twice | fixed |
| [lead-28002](lead-28002-a-regained-seat-forgot-a-commit.md) | Machines that got their seats back from spares had forgotten a commit, and a key committed twice | fixed |
| [lead-28003](lead-28003-an-empty-disk-counted-in-a-check.md) | An empty disk counted in a store's check, and a key committed twice | fixed |
| [lead-28004](lead-28004-a-count-was-lost-with-its-home.md) | After one group of two had lost its disks, a backup that lacked confirmed SQL was called whole | fixed |
| [core-20002](core-20002-a-new-disk-forgot-a-service.md) | After one lost disk and an `add`, a service that was only down was called invalid | fixed |
| [user-25007](user-25007-status-hid-a-refused-store.md) | `status` said that a service whose store was refused had been away | fixed |
| [check-35001](check-35001-a-new-disk-was-informed-too-soon.md) | A new disk said that it was informed before it had the uncovered commits | fixed |
| [check-35002](check-35002-old-disks-in-turn-lost-a-commit.md) | Old disks in turn lost a stopped service's last commit | fixed |
| [check-35003](check-35003-an-active-group-passes-for-joining.md) | A group that the others know only as joining is not checked | open |
| [ops-22011](ops-22011-an-older-authority-did-not-know-a-groups-size.md) | A revocation from an older copy of the authority failed while one newer acceptor was down | fixed |
| [core-20005](core-20005-a-spare-with-a-full-disk-took-a-seat.md) | A spare whose disk was full was given a seat, and then exited | fixed |
| [core-20003](core-20003-a-hung-disk-was-never-left-out.md) | In an odd group, a member whose disk hung was never left out | partly open |
| [core-20004](core-20004-restarts-delay-leaving-out.md) | After a few restarts, an absent member is left out after 1.5 s and not half a second | open |
| [load-24002](load-24002-shown-parts-keep-a-queue-going.md) | Where parts are shown, a short blackout cuts the rate for as long as the load lasts | open |
| [load-24003](load-24003-large-payloads-delay-outcomes.md) | A burst of large payloads keeps locks for over five seconds | open |
| [load-24004](load-24004-listed-parts-collapse-with-no-fault.md) | With six acceptors and listed parts, the main job collapses with no fault | open |
| [conn-21007](conn-21007-a-no-from-lost-work-was-final.md) | A joined handler that lacked the try's earlier work had the last word | fixed |
| [lead-28010](lead-28010-the-thin-path-missed-a-stalled-migration.md) | PostgreSQL's thin path missed a migration that stalled in its commit | fixed |
| [lead-28006](lead-28006-one-table-from-an-older-dump.md) | A SQL store with one table from an older dump was served, and a key committed twice | fixed |
| [user-25006](user-25006-a-typescript-participant-died-with-its-database.md) | The TypeScript README's participant died when PostgreSQL restarted | fixed |
| [conn-31001](conn-31001-a-parameter-used-up-a-joined-body.md) | In Java, `getParameter` used up a joined call's body, and an empty upload committed | fixed |
| [user-25002](user-25002-a-repair-published-its-events-under-new-ids.md) | A repair published each lost part's events again, under new ids | fixed |
| [small-38001](small-38001-a-mount-took-a-request-round-its-transaction.md) | In Python, a client's mount or proxy sent a joined request with no ticket | fixed |
| [spec-27003](spec-27003-a-spare-unbalanced-the-charts-zones.md) | With a spare and no zones, the chart could put half of a group in one zone | fixed |
| [ops-32009](ops-32009-replace-revoked-a-waiting-spare.md) | `replace` revoked a healthy machine that was waiting as the spare | fixed |
| [conn-31006](conn-31006-two-servers-had-one-life.md) | After a failover between MySQL servers that started in the same second, the service took a row that its held part had locked | partly open |
| [conn-31007](conn-31007-the-old-primary-vouched-for-lost-locks.md) | After a MySQL switchover, the service took a row that its held part had locked | fixed |
| [conn-31008](conn-31008-an-outcome-waited-on-the-old-primary.md) | After a MySQL switchover, a committed part kept its locks for ten seconds | fixed |
| [small-38002](small-38002-the-unit-killed-for-an-unlisted-call.md) | On an older systemd, the unit would kill an acceptor at each start | fixed |
| [ops-32008](ops-32008-a-former-stores-schema-hides-undeclared-tables.md) | After a change of stores, a move left an undeclared table's rows behind | fixed |
| [ops-32006](ops-32006-a-pause-holds-beside-a-store-that-lacks-commits.md) | `keelwright pause` said that it held beside a restored store that lacked commits | fixed |
| [conn-31004](conn-31004-a-reservations-events-lost-their-order.md) | With the reservation store, a key's events were published out of order | partly open |
| [ops-32002](ops-32002-a-move-shortens-a-keys-retention.md) | A move gave a key the target's retention, and the key committed twice | fixed |
| [ops-32005](ops-32005-tx-says-that-a-forced-transactions-disks-were-lost.md) | `keelwright tx` said of a forced transaction that most disks were lost | fixed |
| [ops-32004](ops-32004-a-rolled-back-service-cannot-reach-a-seated-spare.md) | A service that went back to 0.1.0 could not reach the spares that held seats | a limit |
| [ops-32007](ops-32007-an-old-sql-shard-does-not-refuse-to-start.md) | A SQL shard of 0.1.0 ran on without work after 0.2.0 had moved a slot | a limit |
| [conn-31003](conn-31003-an-unsendable-message-was-called-escaped.md) | A gRPC stream whose first message cannot be sent gives `ErrEscaped`, though its handler had joined | open |
| [conn-31005](conn-31005-a-bounded-pool-waits-for-itself.md) | In a bounded pool, a joined handler and ordinary requests wait for each other | open |
| [small-38003](small-38003-a-table-that-lacks-some-rows.md) | A SQL store is served though one of its tables lacks some rows | open |
| [small-38004](small-38004-some-repaired-events-get-new-ids.md) | A repair gives new ids to events that a reservation or a MySQL handler's prepared statement adds | open |
| [old-7](old-7-a-moved-stores-old-replica-and-copy.md) | After a store moves to another cluster, an old replica can commit for a second, and the setting admits a copy | open |
| [old-15](old-15-a-replica-saw-a-restore-before-the-word.md) | A replica that saw a restore before it heard of the accepted loss stopped needlessly | fixed |
| [keys-34002](keys-34002-a-shard-withheld-a-new-parts-confirmation.md) | After a repair, a shard once would not confirm a new part | open |
| [conn-39501](conn-39501-a-connection-outlived-its-servers-role.md) | After a switchover and another back, old connections were not checked for lost locks | partly open |
| [conn-39502](conn-39502-the-stores-own-questions-went-to-the-old-primary.md) | After a switchover, the store's own questions went to the old primary | fixed |
| [fix-33001](fix-33001-an-undone-part-was-listed-again.md) | A second restore listed an undone part again, and its repair was applied | partly open |
| [fix-33002](fix-33002-an-earlier-loss-left-a-false-gap.md) | A part that an earlier restore had lost left a false gap, and held the keys | fixed |
| [fix-33201](fix-33201-a-move-set-off-a-deferred-trigger.md) | A move still set off a deferred trigger, or a rule | fixed |
| [fix-33202](fix-33202-a-move-unlinked-a-shared-large-object.md) | Between two schemas of one database, a move still destroyed large objects | fixed |
| [fix-33003](fix-33003-a-retired-group-hid-its-lost-disks.md) | Once a group that lost its disks has retired, a short list is called complete | fixed |
| [fix-33203](fix-33203-an-outbox-in-another-schema.md) | No step that added an event could commit, if the outbox was in another schema | fixed |
| [fix-33004](fix-33004-an-undone-part-is-outvoted.md) | An undone transaction can be repaired, if several of its stores are restored again | fixed |
| [fix-33005](fix-33005-a-neighbours-floors-pass-for-a-backups.md) | A neighbour's floors pass for a backup's, and a lost key commits twice | partly open |
| [fix-33105](fix-33105-javas-check-undid-a-pools-schema.md) | Java's check of a pool undid its schema, and commits went to another | fixed |
| [fix-33205](fix-33205-a-consumer-in-memory-counted-as-lasting.md) | A NATS consumer in memory counted as lasting, and a restart lost events | fixed |
| [conn-39503](conn-39503-an-order-to-end-a-wait-names-only-a-number.md) | Just after a MySQL switchover, an order to end a lock wait can reach the other server's session | open |
| [fix-33204](fix-33204-an-undone-event-shifts-the-ids.md) | An event that a savepoint undid shifts the ids, so a repair's events get others | fixed |
| [fix-33101](fix-33101-a-freeze-lost-writes-in-progress.md) | A switchover by freezing lost ordinary writes that were in progress | fixed |
| [fix-33102](fix-33102-pythons-check-kept-a-notification-back.md) | Python's check of a pool kept a notification back until the next | fixed |
| [fix-33103](fix-33103-an-entry-took-its-statements-place.md) | Through PgBouncer, an entry took its statement's place, and a query found no rows | fixed |
| [fix-33104](fix-33104-a-connection-in-use-missed-a-freeze.md) | After a freeze, a library's connection that was in use denied confirmed commits | partly open |
| [fix-33301](fix-33301-a-loan-waited-for-the-pools-check.md) | In TypeScript, a loan waited for a check that it did not need, and a busy process refused work | fixed |
| [check-35004](check-35004-a-restart-waits-beside-a-disk-without-the-record.md) | Beside a disk without the record, a service that restarts takes no work | open |
