"""Transports for httpx, through which a request joins a transaction: client.post(url, extensions={"keelwright": tx}).

For a service with shards, the extension "keelwright_by" has the key.
"""

import httpx

from ._errors import describe
from ._ordinary import refuse_unless_ordinary
from ._scope import Scope, scope_of
from ._types import by
from ._wire import RECEIPTS_HEADER, REFUSAL_HEADER, Message

__all__ = ["AsyncTransport", "Transport"]


class Transport(httpx.BaseTransport):
    """Calls one service, as in httpx.Client(transport=Transport("vessel")). Outside any transaction it is base unchanged."""

    def __init__(self, service: str, base: httpx.BaseTransport | None = None) -> None:
        self._service = _checked(service)
        self._base = base or httpx.HTTPTransport()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if not (scope := _scope_of(request)):
            return self._base.handle_request(request)
        call = _Call(scope, self._service, request)
        call.begin(scope.ask(call.request))
        while True:
            try:
                response = self._base.handle_request(call.outgoing(request.read()))
                try:
                    called = call.answered(response, b"".join(response.iter_raw()))
                finally:
                    response.close()
            except Exception as error:
                called = call.failed(error)
            if not call.again(scope.ask(called)):  # without receipts, the answer is again or an error
                return call.response

    def close(self) -> None:
        self._base.close()


class AsyncTransport(httpx.AsyncBaseTransport):
    """Is the same for httpx.AsyncClient."""

    def __init__(self, service: str, base: httpx.AsyncBaseTransport | None = None) -> None:
        self._service = _checked(service)
        self._base = base or httpx.AsyncHTTPTransport()

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        if not (scope := _scope_of(request)):
            return await self._base.handle_async_request(request)
        call = _Call(scope, self._service, request)
        call.begin(await scope.ask_async(call.request))
        while True:
            try:
                response = await self._base.handle_async_request(call.outgoing(await request.aread()))
                try:
                    called = call.answered(response, b"".join([chunk async for chunk in response.aiter_raw()]))
                finally:
                    await response.aclose()
            except Exception as error:
                called = call.failed(error)
            if not call.again(await scope.ask_async(called)):
                return call.response

    async def aclose(self) -> None:
        await self._base.aclose()


class _Call:
    """The messages of one joined call. If it is interrupted, the agent gets no receipts, and the try aborts."""

    response: httpx.Response

    def __init__(self, scope: Scope, service: str, request: httpx.Request) -> None:
        if "keelwright_by" in request.extensions:
            service = by(service, request.extensions["keelwright_by"])
        self.request = {"op": "call", "scope": scope.token, "service": service, "request": f"{request.method} {request.url.raw_path.decode()}"}
        self._original = request

    def begin(self, reply: Message) -> None:
        self._called = {"op": "called", "scope": self.request["scope"], "call": reply["call"]}
        self._headers = self._original.headers.copy()  # so that a redirect does not carry the ticket
        self._aim(reply)

    def again(self, reply: Message) -> bool:
        self._aim(reply)
        return bool(reply.get("again"))

    def _aim(self, reply: Message) -> None:
        self._headers.update(reply.get("headers", {}))
        self._url = self._original.url
        if host := reply.get("host"):
            self._url, self._headers["host"] = self._url.copy_with(netloc=host.encode()), host

    def outgoing(self, body: bytes) -> httpx.Request:
        original = self._original
        return httpx.Request(original.method, self._url, headers=self._headers, stream=httpx.ByteStream(body), extensions=original.extensions)

    def answered(self, response: httpx.Response, body: bytes) -> Message:
        if not (receipts := response.headers.pop(RECEIPTS_HEADER, None)):
            # If this is sent again, it is in search of another worker. A WSGI application cannot close a connection, so its caller does.
            self._headers["connection"] = "close"
            detail = f"{response.status_code}: {body[:512].decode(errors='replace')}"
            return self._called | {"refusal": response.headers.get(REFUSAL_HEADER), "detail": detail}
        has_body = self._original.method != "HEAD" and response.status_code not in (204, 304)
        over_http1 = response.extensions.get("http_version", b"").startswith(b"HTTP/1")  # a transport within the process gives none
        if has_body and over_http1 and not {"content-length", "transfer-encoding"} & response.headers.keys():
            return self._called | {"detail": "its reply ended only with the connection, so it may have been cut: have the proxy keep Content-Length, or use chunks"}
        self.response = httpx.Response(response.status_code, headers=response.headers, stream=httpx.ByteStream(body), extensions=response.extensions)
        return self._called | {"receipts": receipts, "status": response.status_code}

    def failed(self, error: Exception) -> Message:
        return self._called | {"detail": describe(error)}


def _scope_of(request: httpx.Request) -> Scope | None:
    usage = 'extensions={"keelwright": tx}'
    if "keelwright" not in request.extensions:
        refuse_unless_ordinary("this request has no handle", f"give it {usage}")
    elif scope := scope_of(tx := request.extensions["keelwright"], usage):
        return scope
    else:
        refuse_unless_ordinary("this request has the handle of a route that is in no transaction", "inside run, give it the function's own", tx._ordinary)
    return None


def _checked(service: str) -> str:
    if not isinstance(service, str) or not service:
        raise TypeError("a transport needs the name of the service that it calls")
    return service
