from typing import NoReturn

from ._agent import Agent
from ._errors import UsageError
from ._libpq import keep_the_interpreter_lock
from ._link import Link
from ._loan import Checkout, Loan
from ._scope import Scope, scope_of

keep_the_interpreter_lock()

UNLIMITED = 1 << 20  # the size of a pool that has no limit


class BaseDatabase:
    """Lends a pool's connections to an agent."""

    def __init__(self, kw: Agent, checkout: Checkout, size: int, is_async: bool) -> None:
        if not isinstance(kw, Agent):
            raise TypeError("a Database takes a Keelwright, and then the application's pool or engine")
        self._kw, self._checkout, self._is_async = kw, checkout, is_async
        kw._lend(self._begin_loan, size)

    def _begin_loan(self, link: Link, number: int) -> Loan:
        if self._is_async and not self._kw._loop:
            return Loan(link, number, _no_loop, None)
        return Loan(link, number, self._checkout, self._kw._loop if self._is_async else None)

    def _scope_of(self, tx: object, usage: str) -> Scope | None:
        scope = scope_of(tx, usage)
        if scope and scope.link is not self._kw._dialled and not scope.link.closed.is_set():
            raise scope.fail(UsageError("this Database belongs to another Keelwright than the handle does: use the one that its transaction runs on"))
        return scope


def _no_loop() -> NoReturn:
    raise UsageError("an asynchronous pool needs keelwright.aio.Keelwright or keelwright.asgi.Middleware")
