"""Transports for httpx, through which a request joins a transaction: client.post(url, extensions={"keelwright": tx}).

For a service with shards, the extension "keelwright_by" has the key.
"""

import asyncio
import functools
from collections.abc import Awaitable
from contextlib import suppress
from contextvars import Context
from typing import Any

import httpx

from ._errors import EndedError, KeelwrightError, UsageError, describe
from ._ordinary import refuse_unless_ordinary
from ._scope import Handle, Scope, scope_of
from ._seal import seal_of
from ._types import by
from ._wire import RECEIPTS_HEADER, REFUSAL_HEADER, Message

__all__ = ["AsyncTransport", "Transport"]

# A call that is given up must not count. But its function is tried again after a lock conflict only if the agent hears the call's answer.
_GIVEN_UP: Message = {"error": {"reason": "its caller stopped waiting for it"}}
_LEASE = 2.7  # for which that answer is of use
_JOINED = "keelwright_joined"  # the extension of a request that has its ticket


class Transport(httpx.BaseTransport):
    """Calls one service, as in httpx.Client(transport=Transport("vessel")). Outside any transaction it is base unchanged."""

    def __init__(self, service: str, base: httpx.BaseTransport | None = None) -> None:
        self._service = _checked(service)
        self._base = base or httpx.HTTPTransport()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if not (scope := _scope_of(request, self._service)):
            return self._base.handle_request(request)
        with scope.asking():
            body = request.read()
        call = _Call(scope, self._service, request, body)
        call.begin(scope.ask(call.request))
        while True:
            try:
                response = self._base.handle_request(call.outgoing())
                try:
                    called = call.answered(response, b"".join(response.iter_raw()))
                finally:
                    response.close()
            except Exception as error:
                called = call.failed(error)
            try:
                if not call.again(scope.ask(called)):  # without receipts, the answer is again or an error
                    return call.response
            except EndedError:
                with suppress(KeelwrightError):
                    scope.link.ask(called | _GIVEN_UP)
                raise

    def close(self) -> None:
        self._base.close()


class AsyncTransport(httpx.AsyncBaseTransport):
    """Is the same for httpx.AsyncClient."""

    def __init__(self, service: str, base: httpx.AsyncBaseTransport | None = None) -> None:
        self._service = _checked(service)
        self._base = base or httpx.AsyncHTTPTransport()
        self._reporting: set[asyncio.Task[None]] = set()

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        if not (scope := _scope_of(request, self._service)):
            return await self._base.handle_async_request(request)
        with scope.asking():
            body = await request.aread()
        call = _Call(scope, self._service, request, body)
        asking = asyncio.create_task(scope.ask_async(call.request))
        try:
            call.begin(await asyncio.shield(asking))
        except asyncio.CancelledError:
            self._give_up(scope, call.unsent(asking))
            raise
        while True:
            sending = asyncio.create_task(self._send(call))
            try:
                if not call.again(await scope.ask_async(await asyncio.shield(sending))):
                    return call.response
            except (asyncio.CancelledError, EndedError):  # a TaskGroup cancels the other calls when one fails
                self._give_up(scope, sending)
                raise

    def _give_up(self, scope: Scope, called: Awaitable[Message]) -> None:
        scope.fail(UsageError("a call was cancelled, as by a timeout, while it was still in progress"))
        self._reporting.add(task := asyncio.create_task(_report_late(scope, called), context=Context()))
        task.add_done_callback(self._reporting.discard)

    async def _send(self, call: "_Call") -> Message:
        try:
            response = await self._base.handle_async_request(call.outgoing())
            try:
                return call.answered(response, b"".join([chunk async for chunk in response.aiter_raw()]))
            finally:
                await response.aclose()
        except Exception as error:
            return call.failed(error)

    async def aclose(self) -> None:
        await asyncio.gather(*self._reporting)
        await self._base.aclose()


async def _report_late(scope: Scope, called: Awaitable[Message]) -> None:
    with suppress(KeelwrightError, TimeoutError):
        await scope.link.ask_async(await asyncio.wait_for(called, _LEASE) | _GIVEN_UP)


class _Call:
    """The messages of one joined call. If it is interrupted, the try aborts."""

    response: httpx.Response

    def __init__(self, scope: Scope, service: str, request: httpx.Request, body: bytes) -> None:
        self._unanswered, self._service = scope.unanswered, service
        if "keelwright_by" in request.extensions:
            with scope.asking():
                service = by(service, request.extensions["keelwright_by"])
        line = f"{request.method} {request.url.raw_path.decode()}"
        self.request = {"op": "call", "scope": scope.token, "service": service, "request": line, "seal": seal_of(body)}
        self._original, self._body = request, body

    def begin(self, reply: Message) -> None:
        self._called = {"op": "called", "scope": self.request["scope"], "call": reply["call"]}
        self._headers = self._original.headers.copy()  # so that a redirect does not carry the ticket
        self._aim(reply)

    async def unsent(self, asking: Awaitable[Message]) -> Message:
        self.begin(await asking)
        return self._called | {"refusal": "unjoined", "detail": "it was cancelled before it was sent"}

    def again(self, reply: Message) -> bool:
        self._aim(reply)
        return bool(reply.get("again"))

    def _aim(self, reply: Message) -> None:
        self._headers.update(reply.get("headers", {}))
        self._url = self._original.url
        if host := reply.get("host"):
            self._url, self._headers["host"] = self._url.copy_with(netloc=host.encode()), host

    def outgoing(self) -> httpx.Request:
        original = self._original
        self._unanswered[self._called["call"]] = self._service
        extensions = {**original.extensions, _JOINED: True}
        return httpx.Request(original.method, self._url, headers=self._headers, stream=httpx.ByteStream(self._body), extensions=extensions)

    def answered(self, response: httpx.Response, body: bytes) -> Message:
        if RECEIPTS_HEADER in response.headers or REFUSAL_HEADER in response.headers:
            del self._unanswered[self._called["call"]]
        if not (receipts := response.headers.pop(RECEIPTS_HEADER, None)):
            # If this is sent again, it is in search of another worker. A WSGI application cannot close a connection, so its caller does.
            self._headers["connection"] = "close"
            detail = f"{response.status_code}: {body[:512].decode(errors='replace')}"
            return self._called | {"refusal": response.headers.get(REFUSAL_HEADER), "status": response.status_code, "detail": detail}
        has_body = self._original.method != "HEAD" and response.status_code not in (204, 304)
        over_http1 = response.extensions.get("http_version", b"").startswith(b"HTTP/1")  # a transport within the process gives none
        if has_body and over_http1 and not {"content-length", "transfer-encoding"} & response.headers.keys():
            return self._called | {"detail": "its reply ended only with the connection, so it may have been cut: have the proxy keep Content-Length, or use chunks"}
        self.response = httpx.Response(response.status_code, headers=response.headers, stream=httpx.ByteStream(body), extensions=response.extensions)
        return self._called | {"receipts": receipts, "status": response.status_code}

    def failed(self, error: Exception) -> Message:
        if isinstance(error, httpx.ConnectError | httpx.ConnectTimeout):
            del self._unanswered[self._called["call"]]
            return self._called | {"refusal": "unsent", "detail": describe(error)}
        return self._called | {"detail": describe(error)}


def _scope_of(request: httpx.Request, service: str) -> Scope | None:
    usage = 'extensions={"keelwright": tx}'
    if "keelwright" not in request.extensions:
        refuse_unless_ordinary("this request has no handle", f"give it {usage}")
    elif scope := scope_of(tx := request.extensions["keelwright"], usage):
        return scope
    else:
        refuse_unless_ordinary("this request has the handle of a route that is in no transaction", "inside run, give it the function's own", tx._ordinary)
    if "keelwright_by" in request.extensions or "#" in service:
        raise UsageError("nothing was sent, since only a call in a transaction finds the shard of its key: make it inside run, or give it no key")
    return None


def _checked(service: str) -> str:
    if not isinstance(service, str) or not service:
        raise TypeError("a transport needs the name of the service that it calls")
    return service


def _refuse_unjoined(request: httpx.Request) -> None:
    """A client's mounts and proxies take the place of its transport. The request would then have no ticket, and would commit by itself."""
    tx = request.extensions.get("keelwright")
    if isinstance(tx, Handle) and tx._scope and _JOINED not in request.extensions:
        raise tx._scope.fail(UsageError(
            "nothing was sent, since this request has a transaction's handle and has not passed keelwright.httpx's transport: "
            'give the client no mounts or proxy, and put those in Transport("billing", httpx.HTTPTransport(…))'
        ))


def _guard_httpx() -> None:
    send: Any = httpx.HTTPTransport.handle_request
    send_async: Any = httpx.AsyncHTTPTransport.handle_async_request

    def checked(transport: Any, request: httpx.Request) -> Any:
        _refuse_unjoined(request)
        return send(transport, request)

    async def checked_async(transport: Any, request: httpx.Request) -> Any:
        _refuse_unjoined(request)
        return await send_async(transport, request)

    httpx.HTTPTransport.handle_request = functools.wraps(send)(checked)  # type: ignore[method-assign,assignment]
    httpx.AsyncHTTPTransport.handle_async_request = functools.wraps(send_async)(checked_async)  # type: ignore[method-assign,assignment]


_guard_httpx()
