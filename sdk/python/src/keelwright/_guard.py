"""Has psycopg refuse the statements that may have missed their transaction, since no abort would undo them.

Inside a transaction that is done for every connection in the process, because the dangerous one is that which the library has never been given,
such as an ORM's own. A connection of the lent pool also refuses code that is not known to be outside.
"""

import asyncio
import functools
import inspect
import math
import time
from collections.abc import Generator
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import psycopg
from psycopg.pq import TransactionStatus

from ._agent import POLL, Agent
from ._loan import run_sql
from ._ordinary import as_library, is_library, refuse_at_shard, refuse_unless_ordinary
from ._scope import Ordinary, refuse_in_transaction

NO_HANDLE = "this statement has no handle", "take its connection from db.connection(tx) or db.engine(tx)"

taken: WeakKeyDictionary[Any, Ordinary | None] = WeakKeyDictionary()
"""The connections that are out of a lent pool, each with the handler whose handle took it, if any. The pool's own callbacks have the others."""

_borrowers: WeakKeyDictionary[Any, Agent] = WeakKeyDictionary()

LEASE = 0.1
"""The seconds for which a connection may be used once it has been found to lead to the agent's primary."""

IN_DOUBT = "keelwright: this statement has no answer, and what it wrote may or may not last, since its server was not the agent's primary afterwards"

_checked: WeakKeyDictionary[Any, float] = WeakKeyDictionary()
_made_read_only: WeakSet[Any] = WeakSet()  # by the application, on a server that is not


def note_taken(kw: Agent, conn: Any) -> None:
    """Notes that a connection has come out of the pool that is lent to an agent."""
    taken[conn], _borrowers[conn] = None, kw


def _borrower(conn: Any) -> Agent | None:
    """Refuses code that is in the wrong place, and returns the agent to which the connection's pool is lent."""
    if conn not in taken:
        refuse_in_transaction(*NO_HANDLE)
        return None
    refuse_unless_ordinary(*NO_HANDLE, taken.get(conn))
    return None if is_library() else _borrowers.get(conn)


def _at_store(kw: Agent, conn: Any, exchange: Any) -> Any:
    """Returns an exchange with the server, unless the store may not be used so."""
    if kw._is_shard:
        refuse_at_shard()
    if getattr(exchange, "__name__", "") == "notifies":  # which sends nothing
        return _queued_or(conn, exchange)
    if kw._await_guard and _is_idle(conn):
        exchange = _after(kw._await_guard, conn, exchange)
    return _between_checks(kw, conn, exchange) if kw._greeting.get("checkStore") else exchange


def _is_idle(conn: Any) -> bool:
    return conn.pgconn.transaction_status == TransactionStatus.IDLE and not conn.pgconn.pipeline_status


def _after(statement: str, conn: Any, exchange: Any) -> Generator[Any, Any, Any]:
    error, _ = yield from run_sql(conn, statement)
    if error:
        raise error
    return (yield from exchange)


def _queued_or(conn: Any, notifies: Any) -> Generator[Any, Any, Any]:
    """Comes before psycopg waits for the socket, from which the library's own statements may have read a notification."""
    return list(iter(conn.pgconn.notifies, None)) or (yield from notifies)


def _between_checks(kw: Agent, conn: Any, exchange: Any) -> Generator[Any, Any, Any]:
    """Checks afterwards too, since a freeze does not touch a statement or a transaction that has begun."""
    if _needs_lease(conn) and (error := (yield from _check(kw, conn))):
        raise error
    result = yield from exchange
    if _needs_lease(conn) or _may_be_frozen(conn):
        if error := (yield from _check(kw, conn)):
            raise psycopg.OperationalError(IN_DOUBT) from error
        while notification := conn.pgconn.notifies():  # as psycopg does with those that come during a statement
            if conn.pgconn.notify_handler:
                conn.pgconn.notify_handler(notification)
    return result


def _needs_lease(conn: Any) -> bool:
    return time.monotonic() - _checked.get(conn, -math.inf) >= LEASE and _is_idle(conn)


def _is_read_only(conn: Any) -> bool:
    return bool(conn.pgconn.parameter_status(b"default_transaction_read_only") == b"on")


def _may_be_frozen(conn: Any) -> bool:
    """Goes by what the server reports unasked, since a check inside every transaction could take its snapshot too early."""
    if not _is_read_only(conn):
        _made_read_only.discard(conn)
        return False
    is_free = conn.pgconn.transaction_status in (TransactionStatus.IDLE, TransactionStatus.INTRANS) and not conn.pgconn.pipeline_status
    return is_free and conn not in _made_read_only


def _check(kw: Agent, conn: Any) -> Generator[Any, Any, Any]:
    """Returns the error, if the connection does not lead to the agent's primary."""
    asked = time.monotonic()
    error, _ = yield from run_sql(conn, kw._greeting.get("checkStore", ""))
    if error:
        conn.pgconn.finish()  # so that its pool makes another, which may reach the new primary
        return error
    _checked[conn] = asked
    if _is_read_only(conn):
        _made_read_only.add(conn)
    return None


def _refusing(wait: Any) -> Any:
    def checked(conn: Any, exchange: Any, *args: Any, **options: Any) -> Any:
        kw = _borrower(conn)
        while kw and kw._awaits_verdict():
            time.sleep(POLL)
        return wait(conn, _at_store(kw, conn, exchange) if kw else exchange, *args, **options)

    async def checked_async(conn: Any, exchange: Any, *args: Any, **options: Any) -> Any:
        kw = _borrower(conn)
        while kw and kw._awaits_verdict():
            await asyncio.sleep(POLL)
        return await wait(conn, _at_store(kw, conn, exchange) if kw else exchange, *args, **options)

    return functools.wraps(wait)(checked_async if inspect.iscoroutinefunction(wait) else checked)


def _allowed(method: Any) -> Any:
    def call(conn: Any) -> None:
        with as_library():
            method(conn)

    async def call_async(conn: Any) -> None:
        with as_library():
            await method(conn)

    return functools.wraps(method)(call_async if inspect.iscoroutinefunction(method) else call)


for _kind in psycopg.Connection, psycopg.AsyncConnection:
    _kind.wait = _refusing(_kind.wait)  # type: ignore[method-assign]  # every exchange with the server passes through this
    _kind.rollback = _allowed(_kind.rollback)  # type: ignore[method-assign]  # or the code that cleans up after a refusal would keep its connection
