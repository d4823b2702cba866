"""All-or-nothing transactions across services, through the Keelwright agent.

This module is for threads, and keelwright.aio is the same for asyncio. The modules psycopg, sqlalchemy and httpx
bring an application's own queries and HTTP calls into a transaction, and wsgi and asgi carry its tickets and receipts.
"""

from ._blocking import Handler, Keelwright, Transaction
from ._boundary import joined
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
from ._exchange import Part
from ._ordinary import outside
from ._scope import Handle
from ._types import Key, Outcome, Payloads, Result, by

__all__ = [
    "AbortedError",
    "CallError",
    "Conflict",
    "Decline",
    "EndedError",
    "Handle",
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
    "by",
    "joined",
    "outside",
]
