"""WSGI middleware, which takes a request's ticket to its joined handler, and adds the receipts to the response."""

import http.client
import io
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from typing import Any
from urllib.parse import quote
from wsgiref.types import InputStream, StartResponse, WSGIApplication, WSGIEnvironment
from wsgiref.util import is_hop_by_hop

from ._agent import Agent
from ._backlog import Backlog
from ._errors import KeelwrightError
from ._exchange import REQUEST_WAIT, TOO_FAR_BEHIND
from ._held import ADMITTED_KEY, Admitted, Response, refused, unavailable
from ._ordinary import within
from ._scope import Ordinary
from ._seal import Join

__all__ = ["Middleware"]

_TICKET, _SEAL = "HTTP_KEELWRIGHT_TICKET", "HTTP_KEELWRIGHT_SEAL"


class Middleware:
    """Wraps an application, as in app.wsgi_app = Middleware(app.wsgi_app, kw). It also lets a request with no ticket use the pool."""

    def __init__(self, app: WSGIApplication, kw: Agent) -> None:
        if not isinstance(kw, Agent):
            raise TypeError("Middleware takes the application, and then a Keelwright")
        self._app = app
        self._kw = kw
        self._backlog = Backlog(kw)

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        if environ.setdefault(ADMITTED_KEY, None):  # a mounted application may have the middleware too
            return self._app(environ, start_response)
        excess = self._backlog.is_excess(environ.get("gunicorn.socket") or environ.get("werkzeug.socket"))
        if (ticket := environ.get(_TICKET)) is None:
            return self._serve_ordinary(Ordinary(excess=excess), environ, start_response)
        try:
            if excess:
                raise KeelwrightError(TOO_FAR_BEHIND)
            with self._kw._working(), Ordinary() as around, within(around):
                response = self._join(ticket, around, environ)
        except KeelwrightError as error:
            response = unavailable(error, away=not excess and not environ[ADMITTED_KEY])
        headers = [header for header in response.headers if not is_hop_by_hop(header[0])]  # WSGI leaves those to the server
        start_response(f"{response.status} {http.client.responses.get(response.status, 'Unknown')}", headers)
        return [b"".join(response.body)]

    def _serve_ordinary(self, request: Ordinary, environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        with ExitStack() as stack:
            with within(stack.enter_context(request)):
                body = self._app(environ, start_response)
            if type(body) in (list, environ.get("wsgi.file_wrapper")):  # these run no more of its code, and a server has faster ways to send them
                return body
            stack.pop_all()
            return _Body(body, request)

    def _join(self, ticket: str, around: Ordinary, environ: WSGIEnvironment) -> Response:
        link, request = self._kw._link(REQUEST_WAIT), f"{environ['REQUEST_METHOD']} {_target(environ)}"
        join = Join(ticket, request, environ.get(_SEAL, ""))
        reply = link.ask(join.unread) if join.asks_first else {"read": True}
        if reply.get("read"):
            reply = link.ask(join.having_read(_peek(environ, join.limit)))
        if "scope" not in reply:
            return refused(reply)
        del environ[_TICKET]  # only now, or a request that is repeated after a refusal would pass for an ordinary one
        environ.pop(_SEAL, None)
        admitted = environ[ADMITTED_KEY] = Admitted(link, reply, request, around)
        try:
            response = self._hold(environ)
        except BaseException as raised:
            response = admitted.fail(raised)
            if not isinstance(raised, Exception):
                link.send(admitted.end(response))
                raise
        return admitted.answer(response, link.ask(admitted.end(response)))

    def _hold(self, environ: WSGIEnvironment) -> Response:
        response = Response()

        def start(status: str, headers: list[tuple[str, str]], exc_info: Any = None) -> Callable[[bytes], None]:
            if any(response.body):  # a server would have sent the status, and must raise
                raise exc_info[1] if exc_info else RuntimeError("the application started a second response")
            response.status, response.headers, response.body[:] = int(status[:3]), headers, []
            return response.body.append

        body = self._app(environ, start)
        try:
            for chunk in body:
                response.body.append(chunk)
        finally:
            if hasattr(body, "close"):
                body.close()
        return response


class _Body:
    """A response whose code runs after the application has returned, and is still its request's."""

    def __init__(self, body: Iterable[bytes], request: Ordinary) -> None:
        self._body, self._request = body, request

    def __iter__(self) -> Iterator[bytes]:
        with within(self._request):
            chunks = iter(self._body)
        while True:
            with within(self._request):
                chunk = next(chunks, None)
            if chunk is None:
                return
            yield chunk

    def close(self) -> None:
        with self._request, within(self._request):
            if hasattr(self._body, "close"):
                self._body.close()


def _peek(environ: WSGIEnvironment, limit: int) -> bytes:
    """Returns the start of a request's body, and leaves all of it for the application."""
    if limit == 0:
        return b""
    body = _Input(environ)
    environ["wsgi.input"] = io.BufferedReader(body)
    return body.peek(limit)


class _Input(io.RawIOBase):
    """A request's body. It never reads beyond the end, where some servers' streams would wait for ever."""

    def __init__(self, environ: WSGIEnvironment) -> None:
        length = environ.get("CONTENT_LENGTH", "")
        self._left = sys.maxsize if environ.get("wsgi.input_terminated") else int(length) if length.isdecimal() else 0
        self._stream: InputStream = environ["wsgi.input"]
        self._peeked = io.BytesIO()

    def peek(self, limit: int) -> bytes:
        while chunk := self._take(limit - self._peeked.tell()):
            self._peeked.write(chunk)
        self._peeked.seek(0)
        return self._peeked.getvalue()

    def _take(self, size: int) -> bytes:
        size = min(size, self._left)
        chunk = self._stream.read(size) if size else b""
        self._left -= len(chunk)
        return chunk

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        chunk = self._peeked.read(len(buffer)) or self._take(len(buffer))
        buffer[: len(chunk)] = chunk
        return len(chunk)


def _target(environ: WSGIEnvironment) -> str:
    """Returns the path and query as they were sent, since the ticket is signed over that text."""
    if target := environ.get("RAW_URI") or environ.get("REQUEST_URI"):
        return str(target)
    # WSGI does not require a server to keep it. If this guess is wrong, the call is refused.
    path = quote(environ.get("SCRIPT_NAME", "") + environ.get("PATH_INFO", ""), safe="/:@!$&'()*+,;=", encoding="latin-1")
    return f"{path}?{query}" if (query := environ.get("QUERY_STRING")) else path
