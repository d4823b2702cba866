"""Has psycopg refuse, inside a transaction, the statements that have not joined it, since no abort would undo them.

It is done for every connection in the process, because the dangerous one is that which the library has never been given, such as an ORM's own.
"""

import functools
from typing import Any

import psycopg

from ._scope import refuse_in_transaction

NO_HANDLE = "this statement has no handle", "take its connection from db.connection(tx) or db.engine(tx)"


def _refusing(wait: Any) -> Any:
    @functools.wraps(wait)
    def checked(*args: Any, **options: Any) -> Any:
        refuse_in_transaction(*NO_HANDLE)
        return wait(*args, **options)

    return checked


for _kind in psycopg.Connection, psycopg.AsyncConnection:
    _kind.wait = _refusing(_kind.wait)  # type: ignore[method-assign]  # every exchange with the server passes through this
