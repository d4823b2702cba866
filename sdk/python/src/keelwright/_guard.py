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
from weakref import WeakKeyDictionary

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

_checked: WeakKeyDictionary[Any, float] = WeakKeyDictionary()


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
    if not _is_idle(conn):
        return exchange
    if kw._await_guard:
        exchange = _after(kw._await_guard, conn, exchange)
    check = kw._greeting.get("checkStore")
    return _after_check(check, conn, exchange) if check and time.monotonic() - _checked.get(conn, -math.inf) >= LEASE else exchange


def _is_idle(conn: Any) -> bool:
    return conn.pgconn.transaction_status == TransactionStatus.IDLE and not conn.pgconn.pipeline_status


def _after(statement: str, conn: Any, exchange: Any) -> Generator[Any, Any, Any]:
    error, _ = yield from run_sql(conn, statement)
    if error:
        raise error
    return (yield from exchange)


def _after_check(statement: str, conn: Any, exchange: Any) -> Generator[Any, Any, Any]:
    asked = time.monotonic()
    error, _ = yield from run_sql(conn, statement)
    if error:
        conn.pgconn.finish()  # so that its pool makes another, which may reach the new primary
        raise error
    _checked[conn] = asked
    return (yield from exchange)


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
