"""ASGI middleware, by which a request that carries a Keelwright transaction joins it."""

from collections.abc import Awaitable, Callable, MutableMapping
from typing import TYPE_CHECKING, Any, TypeAlias
from urllib.parse import quote

from ._agent import Agent
from ._arrival import mark_requests, mark_what_is_handed_on
from ._errors import KeelwrightError, UsageError
from ._exchange import REQUEST_WAIT
from ._held import Response, failed, refused, unavailable
from ._scope import Entrance, Scope, missed, within
from ._types import TICKET_HEADER

__all__ = ["Middleware"]

_Event: TypeAlias = MutableMapping[str, Any]
_Receive: TypeAlias = Callable[[], Awaitable[_Event]]
_Send: TypeAlias = Callable[[_Event], Awaitable[None]]

_TICKET = TICKET_HEADER.encode()
_SCOPE = "keelwright.scope"  # of a request that has joined. Its ticket is then gone, and it may pass the middleware again.

mark_requests()
mark_what_is_handed_on()


class Middleware:
    """Wraps an application, as in app.add_middleware(Middleware, kw=kw). Other requests pass through."""

    def __init__(self, app: Callable[[_Event, _Receive, _Send], Awaitable[None]], kw: Agent) -> None:
        if not isinstance(kw, Agent):
            raise TypeError("Middleware takes the application, and then a Keelwright")
        self._app = app
        self._kw = kw

    async def __call__(self, scope: _Event, receive: _Receive, send: _Send) -> None:
        http = scope  # Daphne gives the arguments by name
        tickets = [value for name, value in http["headers"] if name.lower() == _TICKET] if http["type"] == "http" else []
        if not tickets:
            # A server may start this task in the context of the last request on the same connection.
            with within(http.get(_SCOPE)):
                return await self._app(http, receive, send)
        try:
            with self._kw._working():
                response = await self._join(tickets[0].decode("latin-1"), http, receive)
        except KeelwrightError as error:
            response = unavailable(error)
        headers = [(name.encode("latin-1"), value.encode("latin-1")) for name, value in response.headers]
        await send({"type": "http.response.start", "status": response.status, "headers": headers})
        await send({"type": "http.response.body", "body": b"".join(response.body)})

    if not TYPE_CHECKING:
        __call__ = Entrance(__call__)

    async def _join(self, ticket: str, http: _Event, receive: _Receive) -> Response:
        if front := missed():
            raise UsageError(
                f"{front} is in front of Keelwright's middleware, and under this server what it has written may be outside the transaction: "
                "put Keelwright's middleware outermost, or use uvicorn, Hypercorn or Daphne"
            )
        link, request = await self._kw._link_async(REQUEST_WAIT), f"{http['method']} {_target(http)}"
        reply = await link.ask_async({"op": "join", "ticket": ticket, "request": request})
        if "scope" not in reply:
            return refused(reply)
        scope = Scope(link, reply, joined=True)
        try:
            with within(scope):
                response = await self._hold({**http, _SCOPE: scope}, receive)
        except Exception as raised:
            return failed(request, raised).add_headers(await link.ask_async(scope.finish(raised)))
        except BaseException as cancelled:
            link.send(scope.finish(cancelled))
            raise
        return response.add_headers(await link.ask_async(scope.finish(None) | {"status": response.status}), http["method"])

    async def _hold(self, http: _Event, receive: _Receive) -> Response:
        response, whole = Response(), False

        async def keep(event: _Event) -> None:
            nonlocal whole
            if event["type"] == "http.response.start":
                if response.status:
                    raise RuntimeError("the application started a second response")
                response.status = event["status"]
                response.headers = [(name.decode("latin-1"), value.decode("latin-1")) for name, value in event.get("headers", [])]
            elif event["type"] == "http.response.body":
                response.body.append(event.get("body", b""))
                whole = whole or not event.get("more_body")

        # The other extensions are ways of responding that could not be held back.
        extensions = {name: value for name, value in (http.get("extensions") or {}).items() if not name.startswith("http.response.")}
        headers = [header for header in http["headers"] if header[0].lower() != _TICKET]
        await self._app({**http, "headers": headers, "extensions": extensions}, receive, keep)
        if not response.status or not whole:
            raise RuntimeError("the application returned without a whole response")
        return response


def _target(http: _Event) -> str:
    """Returns the path and query as they were sent, since the ticket is signed over that text."""
    path = (http.get("raw_path") or quote(http["path"]).encode()).partition(b"?")[0].decode("latin-1")
    return f"{path}?{query.decode('latin-1')}" if (query := http.get("query_string")) else path
