"""The wrapper in which a request's part in a transaction begins and ends."""

import functools
import inspect
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any, TypeVar, overload

from ._errors import UsageError
from ._exchange import refuse_lazy
from ._held import ADMITTED_KEY, Admitted
from ._ordinary import tries_of_request
from ._scope import Handle, Ordinary

_R = TypeVar("_R")


@overload
def joined(handler: Callable[..., _R], /) -> Callable[..., _R]: ...
@overload
def joined(*, request: object) -> Callable[[Callable[..., _R]], Callable[..., _R]]: ...
def joined(handler: Callable[..., Any] | None = None, /, *, request: object = None) -> Any:
    """Lets a route's handler join its caller's transaction. The handler's first parameter, after any self, is given a Handle.

    Its work counts only if it returns, and the response is no server error. The ticket is found in the handler's parameter
    named request. For a framework that passes none, give the framework's own, as in joined(request=flask.request).
    """
    if handler is None:
        return functools.partial(joined, request=request)
    signature = inspect.signature(handler)
    parameters = list(signature.parameters.values())
    at = 1 if parameters and parameters[0].name == "self" else 0
    if len(parameters) <= at or parameters.pop(at).name == "request":
        raise TypeError("the first parameter of a joined handler is its handle, as in def charge(tx, request)")
    signature = signature.replace(parameters=parameters)
    if request is None and "request" not in signature.parameters:
        raise TypeError("a joined handler needs a parameter named request, or else write @keelwright.joined(request=flask.request)")

    def part(args: tuple[Any, ...], named: dict[str, Any]) -> Any:
        return _part(_admitted(signature.bind(*args, **named).arguments["request"] if request is None else request))

    def call(*args: Any, **named: Any) -> Any:
        with part(args, named) as tx:
            return _finished(tx, handler(*args[:at], tx, *args[at:], **named))

    async def call_async(*args: Any, **named: Any) -> Any:
        with part(args, named) as tx:
            return _finished(tx, await handler(*args[:at], tx, *args[at:], **named))

    wrapper: Any = functools.wraps(handler)(call_async if inspect.iscoroutinefunction(handler) else call)
    wrapper.__signature__ = signature  # so that a framework which fills in parameters leaves the handle to us
    return wrapper


def _admitted(request: object) -> Admitted | None:
    """Takes what the middleware has left in a WSGI environ or an ASGI scope, which a framework's request keeps under one of these names."""
    for held in *(getattr(request, name, None) for name in ("environ", "env", "scope")), request:
        if isinstance(held, Mapping) and ADMITTED_KEY in held:
            admitted: Admitted | None = held[ADMITTED_KEY]
            return admitted
    raise UsageError("the handler was not run, since its request has not passed keelwright.wsgi.Middleware or keelwright.asgi.Middleware: add that to the application")


@contextmanager
def _part(admitted: Admitted | None) -> Iterator[Handle]:
    if admitted is None:
        with Ordinary(tries=tries_of_request()) as handler:
            yield Handle(None, handler)
    else:
        with admitted.begin() as scope:
            yield Handle(scope)


def _finished(tx: Handle, returned: _R) -> _R:
    if tx.in_transaction:
        refuse_lazy(returned)
    return returned
