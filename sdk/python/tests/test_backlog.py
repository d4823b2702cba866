"""A server that has fallen behind. Its queue is real: the requests are all sent before it takes the first."""

import socket
import sys
import time
import unittest
from collections.abc import Callable
from typing import Any
from unittest import mock

from support import Case, notes
from werkzeug.serving import make_server

import keelwright
import keelwright.wsgi
from keelwright import _backlog
from keelwright._backlog import CROWD, LONG_WAIT
from keelwright._link import Link


@unittest.skipUnless(sys.platform == "linux", "only Linux says how long a request has waited")
class Backlog(Case):
    def test_a_server_that_has_fallen_behind_refuses_new_work_until_it_has_caught_up(self) -> None:
        def book(name: str, key: keelwright.Key | None = None) -> str:
            self.kw.run(lambda tx: self.vessel.write(tx, name), key=key, read_your_writes=True)
            return "committed"

        def retry() -> str:
            with self.assertRaises(keelwright.RefusedError):
                book("refused")
            return book("retried")

        def app(environ: Any, start_response: Any) -> list[bytes]:
            try:
                answer = routes[environ["PATH_INFO"][1:]]()
            except keelwright.KeelwrightError as error:
                answer = f"{type(error).__name__} {error.cause}"
            start_response("200 OK", [("content-length", str(len(answer)))])
            return [answer.encode()]

        def send(route: str, header: str = "") -> socket.socket:
            caller = self.enterContext(socket.create_connection(("127.0.0.1", server.server_port)))
            caller.sendall(f"GET /{route} HTTP/1.0\r\n{header}\r\n".encode())
            return caller

        def answer(caller: socket.socket) -> str:
            server.handle_request()
            with caller.makefile() as response:
                return response.read().partition("\n\n")[2]

        key = keelwright.Key("vessel", f"backlog {time.time()}")
        earlier = self.kw.run(lambda tx: self.vessel.write(tx, "earlier"), key=key, read_your_writes=True).tx
        routes: dict[str, Callable[[], str]] = {
            "plain": lambda: "served",
            "burst": lambda: book("burst"),
            "excess": lambda: book("excess"),
            "keyed": lambda: book("earlier", key),
            "lookup": lambda: self.kw.lookup(earlier or ""),
            "retry": retry,
            "prompt": lambda: book("prompt"),
        }
        self.enterContext(mock.patch("werkzeug.serving.WSGIRequestHandler.log"))
        server = self.enterContext(make_server("127.0.0.1", 0, keelwright.wsgi.Middleware(app, self.kw)))
        queue = [*map(send, ["plain"] * (CROWD - 1) + ["burst", "excess", "keyed", "lookup", "plain"]), send("excess", "Keelwright-Ticket: any\r\n")]
        time.sleep(LONG_WAIT + 0.1)
        with mock.patch.object(Link, "send", autospec=True, side_effect=Link.send) as sent:
            *_, burst, excess, keyed, lookup, plain, joined = map(answer, queue)
        sent.assert_any_call(mock.ANY, {"op": "behind"})
        self.assertEqual([burst, excess, lookup, plain], ["committed", "RefusedError busy", "committed", "served"])
        self.assertEqual(keyed, "UnknownOutcomeError None")  # a refusal would say that the key had never committed
        self.assertIn("fallen behind", joined)
        with mock.patch.object(_backlog, "LONG_WAIT", 60):  # however slow this machine is
            self.assertEqual(answer(send("prompt")), "committed")
        with mock.patch.object(_backlog, "LONG_WAIT", -1):  # one prompt request does not let another crowd in
            self.assertEqual(answer(send("excess")), "RefusedError busy")
            self.assertEqual(answer(send("retry")), "committed")  # or a request that does as the error says would never end
        self.assertEqual(notes(), ["burst", "earlier", "prompt", "retried"])
