"""psycopg connections whose statements are part of the caller's Keelwright transaction, if there is one."""

from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from typing import Any, cast

import psycopg
from psycopg.pq import ConnStatus, TransactionStatus
from psycopg.pq.abc import PGconn

from ._errors import UsageError
from ._scope import Scope, current

__all__ = ["connect", "connect_async", "connection", "connection_async"]

MAX_IDLE = 64


def connect(conninfo: str = "", **options: Any) -> psycopg.Connection[Any]:
    """Is psycopg.connect. Inside a transaction it returns a connection to the agent's database, whatever conninfo says."""
    if not (scope := current.get()):
        return psycopg.connect(conninfo, **options)
    loan = _Loan(scope)
    try:
        conn = _Connection(loan.pgconn) if loan.pgconn else cast(_Connection, _Connection.connect(**loan.address))
        loan.attach(conn, options)
        conn.autocommit = True
        conn.execute(loan.statement)
    except BaseException:
        loan.give_back(failed=True)
        raise
    conn.autocommit = options.get("autocommit", False)
    return conn


async def connect_async(conninfo: str = "", **options: Any) -> psycopg.AsyncConnection[Any]:
    """Is psycopg.AsyncConnection.connect, in the same way."""
    if not (scope := current.get()):
        plain: psycopg.AsyncConnection[Any] = await psycopg.AsyncConnection.connect(conninfo, **options)
        return plain
    loan = _Loan(scope)
    try:
        conn = _AsyncConnection(loan.pgconn) if loan.pgconn else cast(_AsyncConnection, await _AsyncConnection.connect(**loan.address))
        loan.attach(conn, options)
        await conn.set_autocommit(True)
        await conn.execute(loan.statement)
    except BaseException:
        loan.give_back(failed=True)
        raise
    await conn.set_autocommit(options.get("autocommit", False))
    return conn


@contextmanager
def connection(pool: Any) -> Iterator[psycopg.Connection[Any]]:
    """Is pool.connection() of psycopg_pool. Inside a transaction it is connect with the pool's kwargs."""
    with connect(**pool.kwargs or {}) if current.get() else pool.connection() as conn:
        yield conn


@asynccontextmanager
async def connection_async(pool: Any) -> AsyncIterator[psycopg.AsyncConnection[Any]]:
    """Is the same for an AsyncConnectionPool."""
    async with await connect_async(**pool.kwargs or {}) if current.get() else pool.connection() as conn:
        yield conn


class _Borrowed:
    """What the two kinds of connection add to psycopg's own.

    Only the libpq connection is used again. The object around it is new for each loan, so no setting passes to the
    next borrower, and one that is kept too long cannot reach another transaction.
    """

    _loan: "_Loan | None" = None
    pgconn: PGconn

    def _check(self) -> None:
        if self._loan and self._loan.over:
            raise psycopg.OperationalError("the connection is closed, or its part in the Keelwright transaction has ended")

    def cancel(self) -> None:
        """Does nothing, since the agent ignores the request."""

    def __del__(self) -> None:
        """Spares psycopg's warning that the libpq connection is still open."""


class _Connection(_Borrowed, psycopg.Connection[Any]):
    @property
    def closed(self) -> bool:
        return bool(self._loan and self._loan.over) or super().closed

    def close(self) -> None:
        if self._loan:
            self._loan.give_back()

    def wait(self, *args: Any, **options: Any) -> Any:  # every exchange with the server passes through this
        self._check()
        return super().wait(*args, **options)


class _AsyncConnection(_Borrowed, psycopg.AsyncConnection[Any]):
    @property
    def closed(self) -> bool:
        return bool(self._loan and self._loan.over) or super().closed

    async def close(self) -> None:
        if self._loan:
            self._loan.give_back()

    async def wait(self, *args: Any, **options: Any) -> Any:
        self._check()
        return await super().wait(*args, **options)


class _Loan:
    """A scope's use of one connection to the agent."""

    def __init__(self, scope: Scope) -> None:
        if not (database := scope.link.hello.get("database")):
            raise UsageError("the Keelwright agent has no database: start it with --service and --postgres")
        self.address = {name: database[name] for name in ("host", "port", "user", "password")}
        self.address |= {"dbname": database["name"], "sslmode": "disable", "gssencmode": "disable"}
        self.statement = f"SET keelwright.scope = '{scope.token}'".encode()
        self.over = False
        self._scope = scope
        self._conn: _Connection | _AsyncConnection | None = None
        self._problem: str | None = None
        self._once = [True]  # pop is atomic, and the scope may end in another thread
        scope.lend(self.give_back)
        try:
            self.pgconn: PGconn | None = scope.link.idle.pop()
        except IndexError:
            self.pgconn = None

    def attach(self, conn: _Connection | _AsyncConnection, options: dict[str, Any]) -> None:
        conn._loan, self._conn = self, conn
        conn.prepare_threshold = None  # the names of prepared statements would clash with an earlier borrower's
        for name in ("row_factory", "cursor_factory"):
            if options.get(name):
                setattr(conn, name, options[name])
        if context := options.get("context"):
            conn._adapters = psycopg.adapt.AdaptersMap(context.adapters)

    def give_back(self, failed: bool = False) -> str | None:
        """Ends the loan, and returns any reason for which the scope must fail."""
        self.over = True
        try:
            self._once.pop()
        except IndexError:
            return self._problem
        conn, link = self._conn, self._scope.link
        if conn is None or conn.lock.locked():  # it is left to its user, and is closed when they drop it
            if not failed:
                self._problem = "the application finished with a query in progress: wait for each one"
            return self._problem
        status = conn.pgconn.transaction_status
        if status in (TransactionStatus.INTRANS, TransactionStatus.INERROR) and not self._scope.joined:
            self._problem = "a database transaction was left open, which would have lost its changes: commit it or roll it back"
        reusable = not failed and status == TransactionStatus.IDLE and conn.pgconn.status == ConnStatus.OK
        if reusable and len(link.idle) < MAX_IDLE and not link.closed.is_set():
            link.idle.append(conn.pgconn)
        else:
            conn.pgconn.finish()  # the agent rolls back whatever is open
        return self._problem
