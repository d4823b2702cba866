"""Has psycopg refuse the statements that may have missed their transaction, since no abort would undo them.

Inside a transaction that is done for every connection in the process, because the dangerous one is that which the library has never been given,
such as an ORM's own. A connection of the lent pool also refuses code that is not known to be outside.
"""

import functools
import inspect
from typing import TYPE_CHECKING, Any
from weakref import WeakKeyDictionary

import psycopg

from ._ordinary import outside, refuse_at_shard, refuse_unless_ordinary
from ._scope import Ordinary, refuse_in_transaction

if TYPE_CHECKING:
    from ._agent import Agent

NO_HANDLE = "this statement has no handle", "take its connection from db.connection(tx) or db.engine(tx)"

taken: WeakKeyDictionary[Any, Ordinary | None] = WeakKeyDictionary()
"""The connections that are out of a lent pool, each with the handler whose handle took it, if any. The pool's own callbacks have the others."""

_borrowers: "WeakKeyDictionary[Any, Agent]" = WeakKeyDictionary()


def note_taken(kw: "Agent", conn: Any) -> None:
    """Notes that a connection has come out of the pool that is lent to an agent."""
    taken[conn], _borrowers[conn] = None, kw


def _refusing(wait: Any) -> Any:
    @functools.wraps(wait)
    def checked(conn: Any, *args: Any, **options: Any) -> Any:
        if conn in taken:
            refuse_unless_ordinary(*NO_HANDLE, taken.get(conn))
            if (kw := _borrowers.get(conn)) and kw._is_shard:
                refuse_at_shard()
        else:
            refuse_in_transaction(*NO_HANDLE)
        return wait(conn, *args, **options)

    return checked


def _allowed(method: Any) -> Any:
    def call(conn: Any) -> None:
        with outside():
            method(conn)

    async def call_async(conn: Any) -> None:
        with outside():
            await method(conn)

    return functools.wraps(method)(call_async if inspect.iscoroutinefunction(method) else call)


for _kind in psycopg.Connection, psycopg.AsyncConnection:
    _kind.wait = _refusing(_kind.wait)  # type: ignore[method-assign]  # every exchange with the server passes through this
    _kind.rollback = _allowed(_kind.rollback)  # type: ignore[method-assign]  # or the code that cleans up after a refusal would keep its connection
