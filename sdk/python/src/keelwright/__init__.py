"""All-or-nothing transactions across services, through the Keelwright agent.

This module is for threads, and keelwright.aio is the same for asyncio. The modules psycopg, httpx, wsgi and
asgi bring an application's own queries and HTTP calls into a transaction.
"""

from ._arrival import join_executors as _join_executors
from ._blocking import Handler, Keelwright, Transaction
from ._errors import (
    AbortedError,
    CallError,
    Conflict,
    Decline,
    EndedError,
    InvalidError,
    KeelwrightError,
    RefusedError,
    UnappliedError,
    UnknownOutcomeError,
    UsageError,
)
from ._scope import client_name, in_transaction, outside
from ._types import Key, Outcome, Part, Payloads, Result

__all__ = [
    "AbortedError",
    "CallError",
    "Conflict",
    "Decline",
    "EndedError",
    "Handler",
    "InvalidError",
    "Keelwright",
    "KeelwrightError",
    "Key",
    "Outcome",
    "Part",
    "Payloads",
    "RefusedError",
    "Result",
    "Transaction",
    "UnappliedError",
    "UnknownOutcomeError",
    "UsageError",
    "client_name",
    "in_transaction",
    "outside",
]

_join_executors()
