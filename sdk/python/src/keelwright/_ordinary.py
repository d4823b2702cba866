"""Says which code is known to belong to no transaction. Only that may use the lent pool, or a transport, with no handle.

A thread or a task that knows nothing of its caller may be working for a handler, so it is refused. See journal/lost-context.md.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from ._errors import UsageError
from ._scope import Ordinary, Scope, current
from ._started import started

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
    outer, outer_started = current.set(None), started.set(None)
    try:
        yield
    finally:
        current.reset(outer)
        started.reset(outer_started)


@contextmanager
def outside() -> Iterator[None]:
    """Lets a block, and the tasks that it starts, make statements and calls that belong to no transaction. Those are never undone."""
    with unscoped(), within(Ordinary(outside=True)):
        yield


_library = Ordinary(outside=True)


@contextmanager
def as_library() -> Iterator[None]:
    """Is outside, for a loan or a rollback. Neither is an ordinary statement, which the store could be unfit for."""
    with unscoped(), within(_library):
        yield


def is_library() -> bool:
    return _ordinary.get() is _library


def is_outside() -> bool:
    caller = _ordinary.get()
    return caller is not None and caller.outside


def tries_of_request() -> set[Scope]:
    """Returns the tries that the calling code's request is in the middle of."""
    request = _ordinary.get()
    return request.tries if request and not request.outside else set()


@contextmanager
def trying(scope: Scope) -> Iterator[None]:
    """Is the extent of a try. The request that called run is refused meanwhile, since the function could use its handle or its context by mistake."""
    tries = tries_of_request()
    tries.add(scope)
    try:
        with scope:
            yield
    finally:
        tries.discard(scope)
        scope.lost = True


def refuse_nested(op: str) -> None:
    """Refuses a transaction that may be meant as part of another."""
    why = f"{op} cannot be part of another transaction: make a step or a joined call instead, or use keelwright.outside() for one that is separate"
    if refusals := [scope.fail(UsageError(why)) for scope in _concerned()]:
        raise refusals[0]


def _concerned() -> list[Scope]:
    """Returns the scopes for which the calling code may be working: its own, or else those of its request."""
    if scope := current.get():
        return [scope]
    request = _ordinary.get()
    return request.scopes() if request else []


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
    caller = _ordinary.get()
    if caller and caller.outside and not current.get():
        return
    if refusals := [scope.refuse(what, remedy) for scope in _concerned() + (handler.scopes() if handler else [])]:
        raise refusals[0]
    if any(place and not place.ended for place in (handler, caller)):
        return
    raise UsageError(
        f"{what}, and its code is in no request that Keelwright's middleware is serving, so it may be meant for a transaction, and was refused: "
        f"{remedy}, or use keelwright.outside() for work that belongs to no transaction"
    )


def refuse_at_shard() -> None:
    """Refuses a statement of a request with no ticket. It has no key, so its rows may be another shard's."""
    if not is_outside():
        raise UsageError(
            "this database is one shard of its service, and this request has no key to show that its rows are here, "
            "so nothing was done: have the caller make it inside run, with by(); "
            "for a local table, or this shard's rows alone, use keelwright.outside()"
        )
