"""A ticket is good for one body. The conformance suite has gunicorn, and callers in Go."""

import socket
from collections.abc import Iterator
from contextlib import suppress
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment

import httpx
from starlette.requests import Request
from starlette.responses import Response
from support import joining, notes
from test_boundary import Routes

import keelwright.httpx
from keelwright import AbortedError, Handle, Transaction, UsageError, joined


class Forging(httpx.HTTPTransport):
    """Sends each ticket with another body first, and notes the status of that."""

    def __init__(self) -> None:
        super().__init__()
        self.statuses: list[int] = []

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        headers = {name: value for name, value in request.headers.items() if name.startswith("keelwright")}
        self.statuses.append(httpx.post(request.url, headers=headers, content=request.read()[:-1] + b"!").status_code)
        return super().handle_request(request)


class Seal(Routes):
    def servers(self) -> list[httpx.Client]:
        """Returns routes that note how long their request's body is, and how that ends."""

        @joined
        def wsgi(tx: Handle, request: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            self.billing.write(tx, summary(request["wsgi.input"].read(int(request["CONTENT_LENGTH"]))))
            start_response("200 OK", [])
            return []

        async def asgi(http: Any, receive: Any, send: Any) -> None:
            body = await Request(http, receive).body()
            joined(lambda tx, request: self.billing.write(tx, summary(body)))(http)
            await Response()(http, receive, send)

        return [self.serve_wsgi(wsgi), self.serve_asgi(self.ours(asgi))]

    def test_a_handler_gets_the_body_that_was_sealed_and_no_other(self) -> None:
        def call(tx: Transaction) -> None:
            client.post(server.base_url, content=body, **joining(tx)).raise_for_status()

        bodies, forging = [b"", b"two\nlines", b"a" * 20_000, b"b" * 900_000], Forging()
        client = self.enterContext(httpx.Client(transport=keelwright.httpx.Transport("billing", forging)))
        for server in self.servers():  # noqa: B007
            for body in bodies:  # noqa: B007
                self.kw.run(call, read_your_writes=True)
        self.assertEqual((forging.statuses, sorted(notes())), (8 * [403], sorted(2 * [*map(summary, bodies)])))

    def test_a_request_that_a_mount_takes_round_the_transport_is_not_sent(self) -> None:
        def careless(tx: Transaction) -> None:
            with suppress(UsageError):
                client.post(url, content=b"charge", **joining(tx))

        url = self.servers()[0].base_url
        client = self.enterContext(httpx.Client(transport=keelwright.httpx.Transport("billing"), mounts={"http://": httpx.HTTPTransport()}))
        self.check_aborts(careless, "has not passed")
        client = self.enterContext(httpx.Client(mounts={"http://": keelwright.httpx.Transport("billing")}))  # a control
        self.kw.run(careless, read_your_writes=True)
        self.assertEqual(notes(), [summary(b"charge")])

    def test_a_large_body_is_not_waited_for_unless_its_ticket_is_good(self) -> None:
        head = "POST / HTTP/1.1\r\nHost: billing\r\nContent-Length: 900000000\r\nKeelwright-Ticket: forged\r\n"
        seal = f"Keelwright-Seal: {'s' * 16} 900000000 {'0' * 64}\r\n\r\n"
        for server in self.servers():
            with socket.create_connection(("127.0.0.1", server.base_url.port), timeout=30) as caller:
                caller.sendall((head + seal).encode())
                self.assertIn(b" 403 ", caller.makefile("rb").readline())

    def test_a_call_whose_body_cannot_be_read_aborts_though_its_error_is_ignored(self) -> None:
        def broken() -> Iterator[bytes]:
            yield b"so far"
            raise OSError("a bad disk")

        def book(tx: Transaction) -> None:
            self.vessel.write(tx, "slot")
            self.assertRaises(OSError, client.post, "/", content=broken(), **joining(tx))

        client = self.servers()[0]
        self.assertRaisesRegex(AbortedError, "a bad disk", self.kw.run, book)
        self.assertEqual(notes(), [])


def summary(body: bytes) -> str:
    return f"{len(body)} {body[-5:].decode()}"
