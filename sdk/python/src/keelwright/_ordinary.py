"""Says which code is known to belong to no transaction. Only that may use the lent pool, or a transport, with no handle.

A thread or a task that knows nothing of its caller may be working for a handler, so it is refused. See journal/lost-context.md.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from ._errors import UsageError
from ._scope import Ordinary, current, refuse_in_transaction

_ordinary: ContextVar[Ordinary | None] = ContextVar("keelwright_ordinary", default=None)


@contextmanager
def within(ordinary: Ordinary | None) -> Iterator[None]:
    """Counts a block, and the tasks that it starts, as some ordinary work."""
    outer = _ordinary.set(ordinary)
    try:
        yield
    finally:
        _ordinary.reset(outer)


@contextmanager
def unscoped() -> Iterator[None]:
    """Keeps a block from passing on a transaction's context."""
    outer = current.set(None)
    try:
        yield
    finally:
        current.reset(outer)


@contextmanager
def outside() -> Iterator[None]:
    """Lets a block, and the tasks that it starts, make statements and calls that belong to no transaction. Those are never undone."""
    with unscoped(), within(Ordinary()):
        yield


def shed_once() -> bool:
    """Returns whether to refuse the calling request's transaction. That happens only once, since the error says to try again,
    and a request that did so in vain would keep its thread for ever."""
    request = _ordinary.get()
    if request is None or request.ended or not request.excess:
        return False
    request.excess = False
    return True


def refuse_unless_ordinary(what: str, remedy: str, handler: Ordinary | None = None) -> None:
    """Lets work through only if its context, or the handle of a handler with no ticket, shows that no transaction is waiting for it."""
    refuse_in_transaction(what, remedy)
    for ordinary in handler, _ordinary.get():
        if ordinary and ordinary.joined and not ordinary.joined.ended:
            raise ordinary.joined.refuse(what, remedy)
        if ordinary and not ordinary.ended:
            return
    raise UsageError(
        f"{what}, and its code is in no request that Keelwright's middleware is serving, so it may be meant for a transaction, and was refused: "
        f"{remedy}, or use keelwright.outside() for work that belongs to no transaction"
    )
