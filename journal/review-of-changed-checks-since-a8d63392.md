# A review of the checks that changed since a8d63392

Somebody who wrote none of the changes read each one to an existing test, scenario, checker, planted bug or mark, from `99b12c44`, where [the last review](review-of-changed-checks-since-6240f1a8.md) ended, up to `9192646d`. **The verdicts are model-labelled,** and come from reading unless they say "run".

None is looser than its rule, so nothing was restored. No scenario or seed changed, no test lost a case, no planted bug is gone, and no limit on time or cost rose.

## Changed with a rule, or given a wait

| change | verdict |
| --- | --- |
| `TestStepsAvoidASoleCoordinatorIfAnotherAcceptorIsAsNear` (`e9c4028f`) | As strict, for the new rule. It demanded that steps spread over both followers, and now that all 1,000 go to one. The sole coordinator must still get none, and two tries must still agree. Run. |
| `TestAKeyCommitsOnceAfterAChangeOfStores` waits for a fence with no row below `\xffff` (`b22b59e9`) | As strict. That leaves out the witness, which never goes, and none of the test's parts. It is the guide's own step. Run. |
| The SQL suites wait for PgBouncer before they open a replica (`2470b4f2`) | As strict in every assertion. The wait is for the pooler alone, and fails after 30 s. So no test now opens a store while the pooler turns clients away, which none did on purpose. |
| The audit's inspector revisits half as many bookings at once as there are stores, if that is over 12 (`e216e8e7`) | As strict. Each revisit must still be answered, within the same two minutes in all, and the load is higher. Those minutes no longer bound a crowd's latency by accident. |
| `TestGORMCannotTellTheDifference` waits for an aborted try's row (`5802ed0c`) | As strict in what it compares. `Run` does not promise that the row is free when it returns. The wait has no bound of its own, so only the tests of leases time a rollback. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| `verify/audit/known_test.go` (`ceb8414c`) | Stricter. Every open bug must be in the tables, and not merely on the page. No other may be there, and the README's counts must be right. Run. |
| The planted bug `lost-key-is-free` (`b21b4f0e`) | The same bug: it turns off the look for copies before a submission, as the old text did. Run: its recorded test fails with it, and passes without. |
| The planted bug `closing-overlooks-a-list` (`87b6862a`) | It is new, and replaces none. Run: two transcripts fail with it, and all pass without. |
| `unlisted-part-is-repaired`, `repair-deletes-the-only-copy` and `former-owner-unwarned` | They follow changes to their lines, and mean the same. Four more are new. |
| The marks of mix-108, open-22, sql-9005, guard-1007 and shard-11002 are gone | Stricter. Every old assertion is there, and those of mix-108 and sql-9005 have more. What is left of guard-1007 has no test, as its file says. |
| The mark of shard-16002 | It is on a new case, beside a control that has none. |
| More statements in the test of what a pooler refuses, and the three checks that the last review restored | Stricter. Every old case is there. |
| Three tests expect "0.1.0" in an error, where it was the commit. A fuzz seed has a new field. Helpers, comments and links have moved. | No check has changed. |

The whole run of the planted bugs was begun for three of them, and stopped after seven minutes on a loaded machine, still in its control. The two that say "run" were then planted by hand.
