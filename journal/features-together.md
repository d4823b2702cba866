# The changes since 3970b333, tried together

Each new feature and refusal was used beside the others, by ordinary programs, with the guides' users and grants. The servers were PostgreSQL 15, MySQL 8.4 and MariaDB 10.11, on four busy cores. Each case ran once.

## What was found

| id | what went wrong | where two things met | state |
| --- | --- | --- | --- |
| [case-7001](bugs/case-7001-java-garbled-a-files-name.md) | A wrong file name committed | sealed bodies, and a servlet's parts | fixed |
| [case-7004](bugs/case-7004-a-handler-made-a-kept-context-new.md) | A write outlasted its abort | older contexts, and the middleware | fixed |
| [case-7005](bugs/case-7005-tickets-stayed-on-the-old-primary.md) | Joined calls stopped | tickets, and a switchover | fixed |
| [case-7003](bugs/case-7003-an-administrators-trigger-stops-the-service.md) | A service stopped | the guide's grants, and a migration | fixed |
| [case-7006](bugs/case-7006-outside-missed-a-lazy-query.md) | An upgrade step did not work | `outside`, and query builders | fixed |
| [case-7002](bugs/case-7002-a-stranger-was-told-to-doubt-a-commit.md) | A needless doubt | results' owners, and `ErrCannotTell` | fixed |

## What else held

| what | how much |
| --- | --- |
| Maintenance under load: `VACUUM FULL`, `CLUSTER`, `REINDEX`, `OPTIMIZE`, dumps, migrations and killed sessions | 4,399 calls in four SQL stores, with two replicas each. Rows, events and the other service agreed with every answer. A few calls met a lock's time-out. |
| A dump loaded under two running replicas | Four SQL stores, each also behind the interface `Store`. None voted again, and each pool refused a write. MySQL's load once failed on a row that the service had written meanwhile. |
| Keys and results of two clients, through a split, a move, `WithSharedKeys`, a restore and a repair | 20 keys in each of four stores, and two behind agents. `ErrCannotTell` came before the repair, and `ErrLost` after it. |
| A shard's refusals | An undeclared table, another shard's event and seven kinds of keyless read, in three databases. Keyless statements in all three libraries. |
| PostgreSQL's failovers, with two standbys | Three each in both stores, 1,736 calls. Work was back within a second of the standby's being pointed at the new primary. |
| Sealed bodies | 620 calls from four languages to eleven servers, with 19 kinds of body up to 3 MiB, in HTTP/1.1 and HTTP/2, each compared with an ordinary request. |
| Middleware and unwrapped routes | 72 cases in Express, and 12 in FastAPI. No write stayed unless it was outside. |
| Spring | 60 cases of manager, place, propagation and work. |
| Contexts, wrappers and gRPC | 29 uses of a context, 16 wrappers, and 24 pairs of client and server, with empty and 4 MiB messages. |
| The outbox's owners | Two services in one database, with `Open` and `OpenAs`, in three databases. |
| Cascades | Twelve schemas. Two were refused: one rightly, and one whose trigger updates an unrelated row of the child table, which [the count cannot tell](bugs/open-5-the-replica-role-passes-guards.md) from a cascade. |
| The console's failures | Eight phases. It named the service in the three that failed, and in no other. |
| The examples and the tutorial of `3970b333` | They build and pass unchanged. |

## What is not settled

- One run of the audit's `joined-grpc`, with seed 327361791 on an overloaded machine, gave `ErrEscaped` though every server had Keelwright. The first call's reply was too large, and came without its trailer. The record does not have the reply that counted as a server's.
  About 160,000 plain gRPC calls with the new encoding, half of them too large and some cut short, gave no answer that would count so. The cause is not known.
- One joined call from Java's `HttpClient`, with `Expect: 100-continue` while it upgraded to HTTP/2, hung. Without Keelwright, Tomcat answers such a request with 413. It was not traced.

## What was not reached

Real brokers, the console's page in a browser, gRPC across shards, reservations behind a pooler, PostgreSQL 14 and 18, and a standby that is left on an old timeline. The snippets of the earlier guides were not run, apart from the tutorial.
