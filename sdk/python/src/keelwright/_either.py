"""Lets logic be written once, as coroutines, for threads and for asyncio.

With a blocking driver a call has finished by the time that it is awaited, so the coroutine never waits, and needs no event loop.
"""

import inspect
from collections.abc import Coroutine, Iterator
from contextlib import AbstractAsyncContextManager, AbstractContextManager, AsyncExitStack, contextmanager
from typing import Any, TypeVar

_T = TypeVar("_T")


async def settled(result: Any) -> Any:
    """Returns the result of a call, which may have been a blocking one."""
    return await result if inspect.isawaitable(result) else result


async def entered(stack: AsyncExitStack, manager: Any) -> Any:
    """Enters a context manager of either kind."""
    return stack.enter_context(manager) if isinstance(manager, AbstractContextManager) else await stack.enter_async_context(manager)


def blocking(coroutine: Coroutine[Any, Any, _T]) -> _T:
    """Runs a coroutine all of whose calls block."""
    try:
        coroutine.send(None)
    except StopIteration as returned:
        result: _T = returned.value
        return result
    raise RuntimeError("a call for threads waited for an event loop")


@contextmanager
def blocking_context(manager: AbstractAsyncContextManager[_T]) -> Iterator[_T]:
    """Is blocking for a context manager."""
    value = blocking(manager.__aenter__())
    try:
        yield value
    except BaseException as raised:
        if not blocking(manager.__aexit__(type(raised), raised, raised.__traceback__)):
            raise
    else:
        blocking(manager.__aexit__(None, None, None))
