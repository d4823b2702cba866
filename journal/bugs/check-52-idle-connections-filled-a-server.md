# check-52. Two idle replicas kept every connection of a MariaDB server

**How it showed.** The tester of the promises found it, in the audit's `sql-schema` and `joined-schema`. After a burst, two replicas kept all 151 connections of a default server, and nobody else could connect. No outcome was wrong.

**Cause.** A replica never closed an idle connection. And the guide named only the 64 for parts, and not the 17 others.

**Fix.** A connection for parts is closed after ten idle seconds (`spareTime`, in `store/mysql/mysql.go`). The guide gives both figures.

**Test.** `TestTheConnectionsOfABurstAreGivenBack` (`store/mysql`).

**Cost.** The first part after a quiet spell opens a connection.

**Attacked** by a tester. Three bursts of 40 around quiet spells all committed, and the connections fell from 51 to 19 after 13 s.
