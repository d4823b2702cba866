# What testers found on real processes

At 5460b529 the tests, the simulator and the audit found no wrong answer beyond the known issues. Five testers, who had written none of the code, then had up to an hour each to make the
unchanged programs lose data or answer wrongly. Each had the brief, the promises and the known bugs, and a checker of their own. Others then attacked each fix.

| part | under load and faults | by reading, and then showing it |
| --- | --- | --- |
| the core | 610,000 transactions and 290 kills: nothing | core-250, core-260, core-261 |
| the Go client and the stores | 73,000 calls and 637 faults: nothing | sql-320 to sql-322, sql-330 to sql-333, sql-335, sql-336, join-101 |
| the agent and the libraries | 49,000 transactions and 215 kills: nothing | lang-100 to lang-107 |
| the operator's tools | 359,000 transactions amid random procedures: nothing | ops-41 to ops-43, core-250 |
| every promise | 1.16 million commits: no wrong answer, and check-52 | |

**Random faults found no wrong answer, and reading found many.** Most needed no fault at all. They lay where ordinary code meets a shared session, or where an operator's routine step meets a rule that was written for a thief.

With their leads and the attacks on the fixes, that made 60 [entries](bugs/README.md), of which 17 are still open in whole or in part. Ten testers attacked fixes, and each found something, often a fault of the fix itself.
So the search was stopped, and had not run dry. Expect more bugs of these kinds, above all in joined SQL that depends on its session.

Nobody else has attacked the last changes for sql-333, sql-360, sql-363, lang-125, ops-41, core-262 and check-53.
