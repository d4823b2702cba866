"""psycopg connections whose statements are part of the caller's Keelwright transaction, if there is one."""

import os
import socket
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from typing import Any, cast

import psycopg
from psycopg.pq import ConnStatus, TransactionStatus
from psycopg.pq.abc import PGconn

from ._libpq import keep_the_interpreter_lock
from ._link import SILENT_SECONDS
from ._scope import Scope, acting_scope, current
from ._settings import Settings, Source

__all__ = ["connect", "connect_async", "connection", "connection_async"]

MAX_IDLE = 64
MAX_KINDS = 32  # of settings that idle connections have, which may differ for each caller

keep_the_interpreter_lock()


def connect(conninfo: str = "", **options: Any) -> psycopg.Connection[Any]:
    """Is psycopg.connect. Inside a transaction the connection goes through the agent, with the same settings."""
    if not (scope := acting_scope()):
        return _Plain.connect(conninfo, **options)
    return _borrow(scope, Source(scope.link, conninfo, options).settings())


async def connect_async(conninfo: str = "", **options: Any) -> psycopg.AsyncConnection[Any]:
    """Is psycopg.AsyncConnection.connect, in the same way."""
    if not (scope := acting_scope()):
        plain: psycopg.AsyncConnection[Any] = await _AsyncPlain.connect(conninfo, **options)
        return plain
    return await _borrow_async(scope, await Source(scope.link, conninfo, options).settings_async())


@contextmanager
def connection(pool: Any) -> Iterator[psycopg.Connection[Any]]:
    """Is pool.connection() of psycopg_pool. Inside a transaction the connection goes through the agent, with the pool's settings."""
    if scope := acting_scope():
        with _borrow(scope, Source(scope.link, pool.conninfo, pool.kwargs or {}, pool).settings()) as conn:
            if check := getattr(pool, "_check", None):  # it may make settings for each borrower, which the agent refuses
                check(conn)
            yield conn
    else:
        with pool.connection() as conn, _guarded(conn):
            yield conn


@asynccontextmanager
async def connection_async(pool: Any) -> AsyncIterator[psycopg.AsyncConnection[Any]]:
    """Is the same for an AsyncConnectionPool."""
    if scope := acting_scope():
        async with await _borrow_async(scope, await Source(scope.link, pool.conninfo, pool.kwargs or {}, pool).settings_async()) as conn:
            if check := getattr(pool, "_check", None):
                await check(conn)
            yield conn
    else:
        async with pool.connection() as conn:
            with _guarded(conn):
                yield conn


def _borrow(scope: Scope, settings: Settings) -> psycopg.Connection[Any]:
    loan = _Loan(scope, settings.session)
    try:
        conn = _Connection(loan.pgconn) if loan.pgconn else cast(_Connection, _Connection.connect(**loan.address))
        loan.attach(conn, settings.client)
        conn.autocommit = True
        conn.execute(loan.statement)
    except BaseException:
        loan.give_back(failed=True)
        raise
    conn.autocommit = settings.client.get("autocommit", False)
    conn.read_only = settings.client.get("read_only")
    return conn


async def _borrow_async(scope: Scope, settings: Settings) -> psycopg.AsyncConnection[Any]:
    loan = _Loan(scope, settings.session)
    try:
        conn = _AsyncConnection(loan.pgconn) if loan.pgconn else cast(_AsyncConnection, await _AsyncConnection.connect(**loan.address))
        loan.attach(conn, settings.client)
        await conn.set_autocommit(True)
        await conn.execute(loan.statement)
    except BaseException:
        loan.give_back(failed=True)
        raise
    await conn.set_autocommit(settings.client.get("autocommit", False))
    await conn.set_read_only(settings.client.get("read_only"))
    return conn


def _check_caller(lender: Scope | None) -> None:
    """Keeps a connection from being used inside a transaction that it is no part of, whose abort would not undo its changes."""
    if (caller := current.get() if lender else acting_scope()) and caller is not lender:
        why = "this connection was opened before the Keelwright transaction, so its statements would not be part of it: open one inside the transaction"
        caller.fail(why)
        raise psycopg.errors.InvalidTransactionState(why)


class _Plain(psycopg.Connection[Any]):
    def wait(self, *args: Any, **options: Any) -> Any:  # every exchange with the server passes through this
        _check_caller(None)
        return super().wait(*args, **options)


class _AsyncPlain(psycopg.AsyncConnection[Any]):
    async def wait(self, *args: Any, **options: Any) -> Any:
        _check_caller(None)
        return await super().wait(*args, **options)


@contextmanager
def _guarded(conn: Any) -> Iterator[None]:
    """Does the same for a connection whose class is the pool's to choose."""
    unguarded = conn.wait

    def wait(*args: Any, **options: Any) -> Any:
        _check_caller(None)
        return unguarded(*args, **options)

    conn.wait = wait
    try:
        yield
    finally:
        del conn.wait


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
        if self._loan:
            _check_caller(self._loan.scope)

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
            try:
                if self._loan.must_roll_back():
                    with suppress(psycopg.Error):
                        self.execute("ROLLBACK")
                        if self._pipeline:  # which has only queued it
                            self._pipeline.sync()
            finally:
                self._loan.give_back()

    def wait(self, *args: Any, **options: Any) -> Any:
        self._check()
        return super().wait(*args, **options)


class _AsyncConnection(_Borrowed, psycopg.AsyncConnection[Any]):
    @property
    def closed(self) -> bool:
        return bool(self._loan and self._loan.over) or super().closed

    async def close(self) -> None:
        if self._loan:
            try:
                if self._loan.must_roll_back():
                    with suppress(psycopg.Error):
                        await self.execute("ROLLBACK")
                        if self._pipeline:
                            await self._pipeline.sync()
            finally:
                self._loan.give_back()

    async def wait(self, *args: Any, **options: Any) -> Any:
        self._check()
        return await super().wait(*args, **options)


class _Loan:
    """A scope's use of one connection to the agent."""

    def __init__(self, scope: Scope, session: str) -> None:
        database = scope.link.hello["database"]
        self.address = {name: database[name] for name in ("host", "port", "user", "password")}
        self.address |= {"dbname": database["name"], "sslmode": "disable", "gssencmode": "disable", "connect_timeout": SILENT_SECONDS}
        self.address |= {"options": session} if session else {}
        if session not in scope.link.idle and len(scope.link.idle) >= MAX_KINDS:
            scope.link.close_idle()
        self._session, self._idle = session, scope.link.idle.setdefault(session, [])
        self.statement = f"SET keelwright.scope = '{scope.token}'".encode()
        self.over = False
        self.scope = scope
        self._conn: _Connection | _AsyncConnection | None = None
        self._problem: str | None = None
        self._once = [True]  # pop is atomic, and the scope may end in another thread
        scope.lend(self.give_back)
        try:
            self.pgconn: PGconn | None = self._idle.pop()
        except IndexError:
            self.pgconn = None

    def attach(self, conn: _Connection | _AsyncConnection, options: dict[str, Any]) -> None:
        conn._loan, self._conn = self, conn
        self.scope.link.lent.add(self)
        conn.prepare_threshold = None  # the names of prepared statements would clash with an earlier borrower's
        for name in ("row_factory", "cursor_factory"):
            if options.get(name):
                setattr(conn, name, options[name])
        if context := options.get("context"):
            conn._adapters = psycopg.adapt.AdaptersMap(context.adapters)

    def interrupt(self) -> None:
        """Wakes whoever is waiting for an agent that has been lost. One that is paused does not close the connection."""
        if self._conn:
            with suppress(OSError, psycopg.Error), socket.socket(fileno=os.dup(self._conn.pgconn.socket)) as twin:
                twin.shutdown(socket.SHUT_RDWR)

    def must_roll_back(self) -> bool:
        """The agent hears of a closed connection in its own time, and until then a read on another would see what that leaves open."""
        conn = self._conn
        if self.over or not self.scope.joined or conn is None or conn.lock.locked():
            return False
        return bool(conn._pipeline) or conn.pgconn.transaction_status in (TransactionStatus.INTRANS, TransactionStatus.INERROR)

    def give_back(self, failed: bool = False) -> str | None:
        """Ends the loan, and returns any reason for which the scope must fail."""
        self.over = True
        try:
            self._once.pop()
        except IndexError:
            return self._problem
        conn, link = self._conn, self.scope.link
        link.lent.discard(self)
        if conn is None or conn.lock.locked():  # it is left to its user, and is closed when they drop it
            if not failed:
                self._problem = "the application finished with a query in progress: wait for each one"
            return self._problem
        status = conn.pgconn.transaction_status
        if status in (TransactionStatus.INTRANS, TransactionStatus.INERROR) and not self.scope.joined:
            self._problem = "a database transaction was left open, which would have lost its changes: commit it or roll it back"
        reusable = not failed and status == TransactionStatus.IDLE and conn.pgconn.status == ConnStatus.OK and not conn._pipeline
        if reusable and link.idle.get(self._session) is self._idle and len(self._idle) < MAX_IDLE and not link.closed.is_set():
            self._idle.append(conn.pgconn)
        else:
            conn.pgconn.finish()  # the agent rolls back whatever is open
        return self._problem
