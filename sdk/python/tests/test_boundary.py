"""A request's part begins and ends in its wrapped handler, whatever the middleware around it does."""

import asyncio
import contextvars
import inspect
import itertools
import subprocess
import sys
import threading
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Any
from unittest import expectedFailure
from wsgiref.types import StartResponse, WSGIEnvironment

import flask
import httpx
import psycopg
from starlette.applications import Starlette
from starlette.background import BackgroundTask
from starlette.concurrency import run_in_threadpool
from starlette.middleware.base import BaseHTTPMiddleware
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Mount, Route
from support import BILLING, COUNT, INSERT, AsyncProcess, Case, async_process, execute, joining, notes

import keelwright
import keelwright.aio
import keelwright.asgi
import keelwright.httpx
import keelwright.wsgi
from keelwright import Decline, Handle, Transaction, joined


def get(client: httpx.Client, path: str = "/") -> Callable[[Transaction], httpx.Response]:
    return lambda tx: client.get(path, **joining(tx))


class Routes(Case):
    def wsgi(self, work: Callable[[Handle], object]) -> Any:
        """Returns an application with one joined route."""

        @joined
        def route(tx: Handle, request: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            work(tx)
            start_response("200 OK", [])
            return []

        return route

    def asgi(self, work: Callable[[Handle], object]) -> Any:
        @joined
        async def route(tx: Handle, request: Any, receive: Any, send: Any) -> Response:
            while (await receive()).get("more_body"):
                pass
            await asyncio.to_thread(work, tx)
            return Response()

        async def app(*request: Any) -> None:
            await (await route(*request))(*request)

        return app

    def ours(self, app: Any) -> Any:
        return keelwright.asgi.Middleware(app, self.billing.kw)

    def charge(self, tx: Handle) -> None:
        self.billing.write(tx, "invoice")


class Boundary(Routes):
    def test_a_wrapped_handler_joins_a_call_with_a_ticket_and_serves_one_without(self) -> None:
        def work(tx: Handle) -> None:
            seen.append((tx.in_transaction, bool(tx.client)))
            self.charge(tx)

        seen: list[tuple[bool, bool]] = []
        wsgi, asgi = self.serve_wsgi(self.wsgi(work)), self.serve_asgi(self.ours(self.asgi(work)))
        self.check_joined(lambda tx: (get(wsgi)(tx), get(asgi)(tx)), 2 * ["invoice"])
        self.assertEqual((wsgi.get("/").status_code, asgi.get("/").status_code, notes()), (200, 200, 4 * ["invoice"]))
        self.assertEqual(seen, 4 * [(True, True)] + 2 * [(False, False)])

    def test_a_response_keeps_its_status_headers_and_body(self) -> None:
        @joined
        def app(tx: Handle, request: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
            assert not {"HTTP_KEELWRIGHT_TICKET", "HTTP_KEELWRIGHT_SEAL"} & request.keys()
            self.charge(tx)
            start_response("201 Created", [("Set-Cookie", "a=1"), ("Set-Cookie", "b=2")])(b"one ")
            return [b"two"]

        def call(tx: Transaction) -> None:
            response = client.post("/a b/é", params={"q": "a&b"}, **joining(tx))
            self.assertEqual((response.status_code, response.headers.get_list("set-cookie"), response.text), (201, ["a=1", "b=2"], "one two"))
            self.assertNotIn("keelwright-receipts", response.headers)

        client = self.serve_wsgi(app)
        self.check_joined(call, ["invoice"])

    def test_a_response_that_uses_the_handle_after_its_handler_aborts_even_if_that_is_ignored(self) -> None:
        @joined
        def app(tx: Handle, request: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
            class Body(list[bytes]):
                def close(_) -> None:
                    with suppress(keelwright.EndedError):
                        self.billing.write(tx, "b")

            self.billing.write(tx, "a")
            start_response("200 OK", [])
            return Body()

        self.check_aborts(get(self.serve_wsgi(app)), "outlived its part")

    def test_a_joined_handler_that_raises_or_declines_aborts_whatever_middleware_answers(self) -> None:
        def work(tx: Handle) -> None:
            self.charge(tx)
            raise kind("broken")

        def hiding(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            with suppress(Exception):
                self.wsgi(work)(environ, start_response)
            start_response("200 OK", [])
            return []

        async def hiding_async(*request: Any) -> None:
            with suppress(Exception):
                await self.asgi(work)(*request)
            await Response(status_code=404)(*request)

        bare = self.serve_wsgi(self.wsgi(work)), self.serve_asgi(self.ours(self.asgi(work)))
        hidden = self.serve_wsgi(hiding), self.serve_asgi(self.ours(hiding_async))
        kind: type[Exception]
        for kind in RuntimeError, Decline:
            for client in bare:
                with self.subTest(kind), self.assertLogs("keelwright"):
                    self.check_aborts(get(client), "broken")
            for client in hidden:
                with self.subTest(kind):
                    self.check_aborts(get(client), "broken")

    def test_middleware_that_runs_a_handler_again_aborts(self) -> None:
        def retrying(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            for _ in range(2):
                with suppress(keelwright.UsageError):
                    self.wsgi(self.charge)(environ, start_response)
            return []

        self.check_aborts(get(self.serve_wsgi(retrying)), "has run a joined handler already")

    def test_middleware_that_answers_while_the_handler_is_running_aborts(self) -> None:
        def work(tx: Handle) -> None:
            self.charge(tx)
            halfway.set()
            over.wait(10)

        def impatient(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            threads.submit(self.wsgi(work), environ, lambda *_: None)
            halfway.wait(10)
            start_response("202 Accepted", [])
            return []

        halfway, over, threads = threading.Event(), threading.Event(), self.enterContext(ThreadPoolExecutor())
        self.addCleanup(over.set)
        self.check_aborts(get(self.serve_wsgi(impatient)), "still running")

    def test_a_database_transaction_that_is_left_for_a_teardown_to_commit_aborts(self) -> None:
        self.check_aborts(get(self.serve_wsgi(self.wsgi(lambda tx: self.billing.open(tx).execute(INSERT, ["a"])))), "commit it or roll it back")

    def test_a_route_with_no_wrapper_gets_no_receipt_and_the_error_says_what_to_add(self) -> None:
        def route(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            start_response("200 OK", [])
            return []

        for client in self.serve_wsgi(route), self.serve_asgi(self.ours(Response())):
            with self.assertRaisesRegex(keelwright.CallError, "sent no receipt.*wrap its handler with @keelwright.joined"):
                self.kw.run(get(client))
            self.assertEqual(client.get("/").status_code, 200)

    @expectedFailure  # known bug lang-3103
    def test_a_request_that_is_turned_away_before_its_handler_aborts(self) -> None:
        self.check_aborts(get(self.serve_asgi(self.ours(Response(status_code=422)))), "nothing was applied.*422")

    def test_a_route_with_no_wrapper_that_writes_and_answers_409_is_not_said_to_have_applied_nothing(self) -> None:
        def route(_request: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            execute("INSERT INTO notes VALUES ('fee')")
            start_response("409 Conflict", [])
            return []

        with self.assertRaises(keelwright.KeelwrightError) as told:
            self.kw.run(get(self.serve_wsgi(route)))
        if isinstance(told.exception, keelwright.AbortedError):
            self.assertEqual(notes(), [])

    def test_a_call_that_is_cancelled_before_it_is_sent_is_not_taken_for_unanswered(self) -> None:
        async def cancel(tx: keelwright.aio.Transaction) -> None:
            transport = keelwright.httpx.AsyncTransport("billing", httpx.MockTransport(lambda _: httpx.Response(200)))
            call = asyncio.create_task(transport.handle_async_request(httpx.Request("GET", "http://billing/", **joining(tx))))
            asyncio.get_running_loop().call_soon(call.cancel)  # once it has asked the agent for a ticket
            await asyncio.wait([call])
            await transport.aclose()

        async def main() -> None:
            async with async_process() as app:
                await app.kw.run(cancel)

        self.assertRaisesRegex(keelwright.AbortedError, "nothing was applied", asyncio.run, main())

    def test_a_conflict_is_tried_again_though_it_has_cancelled_another_call(self) -> None:
        arrived, cancelled = threading.Event(), threading.Event()

        def charge_slowly(tx: Handle) -> None:
            arrived.set()
            cancelled.wait(10)
            self.charge(tx)

        def lose(_tx: Handle) -> None:
            raise keelwright.Conflict("lost")

        slow = self.serve_wsgi(self.wsgi(charge_slowly)).base_url
        loser = self.serve_wsgi(keelwright.wsgi.Middleware(self.wsgi(lose), self.vessel.kw), bare=True).base_url

        async def calls(tx: Transaction) -> None:
            async with (
                httpx.AsyncClient(transport=keelwright.httpx.AsyncTransport("billing")) as billing,
                httpx.AsyncClient(transport=keelwright.httpx.AsyncTransport("vessel")) as vessel,
                asyncio.TaskGroup() as group,
            ):
                group.create_task(billing.get(slow, **joining(tx))).add_done_callback(lambda _: cancelled.set())
                if not cancelled.is_set():
                    await asyncio.to_thread(arrived.wait, 10)
                    (await vessel.get(loser, **joining(tx))).raise_for_status()

        self.kw.run(lambda tx: asyncio.run(calls(tx)), read_your_writes=True)
        self.assertEqual(notes(), ["invoice"])

    def test_a_wrapped_handler_with_no_middleware_is_not_run(self) -> None:
        with self.assertRaisesRegex(keelwright.UsageError, "keelwright.wsgi.Middleware"):
            self.wsgi(self.charge)({"HTTP_KEELWRIGHT_TICKET": "a"}, print)
        self.assertEqual(notes(), [])

    def test_a_handler_that_writes_some_other_way_fails_at_its_first_call(self) -> None:
        self.check_aborts(get(self.serve_wsgi(self.wsgi(lambda _: None))), "without using its Keelwright transaction")
        self.kw.run(get(self.serve_wsgi(self.wsgi(Handle.may_do_nothing))))

    def test_a_call_with_no_handle_is_not_sent_and_aborts_even_if_that_is_ignored(self) -> None:
        def function(tx: Transaction) -> None:
            self.vessel.write(tx, "booking")
            with suppress(keelwright.UsageError):
                client.get("/")

        def log(_: object) -> None:
            with keelwright.outside():
                client.get("/")

        client = self.serve_wsgi(self.wsgi(self.charge))
        self.check_aborts(function, 'no handle.*extensions={"keelwright": tx}')
        self.abort(log)
        self.assertEqual(notes(), ["invoice"])

    def test_the_wrapper_gives_the_handle_to_functions_and_methods_and_hides_it_from_frameworks(self) -> None:
        class View:
            @joined
            def post(self, tx: Handle, request: object, slots: int = 0) -> object:
                return tx.in_transaction, slots

        self.assertEqual(list(inspect.signature(View().post).parameters), ["request", "slots"])
        self.assertEqual(View().post(request={"keelwright.admitted": None}, slots=3), (False, 3))
        self.assertRaisesRegex(TypeError, "its handle", joined, lambda request: None)
        self.assertRaisesRegex(TypeError, "parameter named request", joined, lambda tx: None)

    def test_a_call_with_a_bad_key_or_handle_aborts_though_its_error_is_ignored(self) -> None:
        client = self.serve_wsgi(self.wsgi(self.charge))

        def book(extensions: dict[str, object], tx: Transaction) -> None:
            self.vessel.write(tx, "slot")
            with suppress(TypeError):
                client.get("/", extensions={"keelwright": tx} | extensions)

        self.check_joined(partial(book, {"keelwright_by": "acme"}), ["invoice", "slot"])  # a control
        for name, value, why in ("keelwright_by", "", "a key"), ("keelwright_by", 7, "a key"), ("keelwright", None, "needs the handle"):
            with self.subTest(name=name, value=value):
                self.check_aborts(partial(book, {name: value}), why)

    def test_a_handler_that_returns_a_generator_aborts(self) -> None:
        app = flask.Flask(__name__)
        app.logger.disabled = True

        @app.get("/")
        @joined(request=flask.request)
        def stream(tx: Handle) -> Iterator[bytes]:
            self.charge(tx)
            yield b""

        self.check_aborts(get(self.serve_wsgi(app)), "a coroutine or a generator")

    def test_what_closing_a_connection_rolls_back_is_not_read_afterwards(self) -> None:
        seen: set[object] = set()

        def work(tx: Handle) -> None:
            other = self.billing.open(tx, autocommit=True)
            self.billing.open(tx).execute(INSERT, ["a"]).connection.close()
            seen.add(other.execute(COUNT).fetchone())

        @joined
        async def route(tx: Handle, request: Request) -> Response:
            async with apps[0].db.connection(tx) as other, apps[0].db.connection(tx) as conn:
                await other.set_autocommit(True)
                await conn.execute(INSERT, ["a"])
                await conn.close()
                seen.add(await (await other.execute(COUNT)).fetchone())
            return Response()

        @asynccontextmanager
        async def lifespan(_: object) -> AsyncIterator[None]:
            async with async_process(BILLING) as app:
                apps.append(app)
                starlette.router.routes.append(Mount("", keelwright.asgi.Middleware(Starlette(routes=[Route("/", route)]), app.kw)))
                yield

        apps: list[AsyncProcess] = []
        starlette = Starlette(lifespan=lifespan)
        for client in self.serve_wsgi(self.wsgi(work)), self.serve_asgi(starlette, lifespan="on"):
            for _ in range(100):  # the read would have to overtake the closing
                self.kw.run(lambda tx, client=client: get(client)(tx).raise_for_status())  # type: ignore[misc]
        self.assertEqual(seen, {(0,)})

    def test_a_response_that_fails_once_it_has_begun_commits_nothing(self) -> None:
        half = joined(lambda tx, request: self.billing.write(tx, "half"))

        def wsgi(environ: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
            start_response("200 OK", [])
            try:
                half(environ)
                yield b"so far"
                raise LookupError("a bug")
            except LookupError:
                start_response("404 Not Found", [], sys.exc_info())

        async def asgi(http: Any, _receive: object, send: Any) -> None:
            await asyncio.to_thread(half, http)
            await send({"type": "http.response.start", "status": 500 if http["path"] == "/twice" else 200})
            if http["path"] == "/twice":
                await send({"type": "http.response.start", "status": 200})
            await send({"type": "http.response.body", "more_body": http["path"] == "/unfinished"})

        client = self.serve_asgi(self.ours(asgi))
        for caller, path in (self.serve_wsgi(wsgi), "/wsgi"), (client, "/twice"), (client, "/unfinished"):
            with self.subTest(path), self.assertLogs("keelwright"):
                self.check_aborts(get(caller, path), "a bug|second response|whole response")
        self.kw.run(get(client, "/control"), read_your_writes=True)
        self.assertEqual(notes(), ["half"])

    def test_a_request_that_passes_the_middleware_once_or_twice_joins(self) -> None:
        @joined
        def charge(tx: Handle, request: Request) -> Response:
            self.charge(tx)
            return Response(status_code=201)

        async def call(tx: Transaction) -> None:
            for twice in False, True:
                inner = Starlette(routes=[Route("/charges", charge, methods=["POST"])])
                outer = Starlette(routes=[Mount("/v1", inner)])
                for app in [outer, inner] if twice else [outer]:
                    app.add_middleware(keelwright.asgi.Middleware, kw=self.billing.kw)
                async with httpx.AsyncClient(transport=keelwright.httpx.AsyncTransport("billing", httpx.ASGITransport(app=outer))) as client:
                    (await client.post("http://billing/v1/charges", **joining(tx))).raise_for_status()

        self.check_joined(lambda tx: asyncio.run(call(tx)), 2 * ["invoice"])

    def test_a_server_may_give_the_middleware_its_arguments_by_name(self) -> None:
        async def daphne(http: Any, receive: Any, send: Any) -> None:
            await self.ours(self.asgi(Handle.may_do_nothing))(scope=http, receive=receive, send=send)

        client = self.serve_asgi(daphne)
        self.assertEqual(client.get("/").status_code, 200)
        self.kw.run(lambda tx: get(client)(tx).raise_for_status())

    def test_a_joined_reply_says_how_long_it_is(self) -> None:
        """In HTTP/1.0, which has no chunks, one that was cut would otherwise look whole."""

        async def app(http: Any, _receive: object, send: Any) -> None:
            joined(lambda tx, request: tx.may_do_nothing())(http)
            await send({"type": "http.response.start", "status": 204 if http["method"] == "DELETE" else 200})
            await send({"type": "http.response.body", "body": b"an invoice" if http["method"] == "GET" else b""})

        async def call(tx: Transaction) -> None:
            async with httpx.AsyncClient(transport=keelwright.httpx.AsyncTransport("billing", httpx.ASGITransport(app=self.ours(app)))) as client:
                headers = (await client.get("http://billing/", **joining(tx))).headers
                self.assertEqual((headers.get("content-length"), headers.get("keelwright-length")), ("10", "10"))
                for method, length in ("POST", "0"), ("HEAD", None), ("DELETE", None):
                    self.assertEqual((await client.request(method, "http://billing/", **joining(tx))).headers.get("content-length"), length, method)

        self.kw.run(lambda tx: asyncio.run(call(tx)))

    def test_a_background_task_does_not_hold_the_response_back(self) -> None:
        answered = threading.Event()

        @joined
        def route(tx: Handle, request: Request) -> Response:
            self.charge(tx)
            return Response(background=BackgroundTask(answered.wait, 10))

        client = self.serve_asgi(self.ours(Starlette(routes=[Route("/", route)])))
        self.addCleanup(answered.set)
        self.kw.run(get(client), read_your_writes=True)
        self.assertEqual(notes(), ["invoice"])


class Middleware(Routes):
    """Middleware has no handle, so no abort would undo its writes. In a request with a ticket it must say that it means that."""

    def check_outside(self, client: httpx.Client, writes: list[str]) -> None:
        self.abort(get(client))
        self.assertEqual(notes(), sorted(writes))
        self.kw.run(get(client), read_your_writes=True)
        self.assertEqual(notes(), sorted([*2 * writes, "invoice"]))
        client.get("/").raise_for_status()  # with no transaction, on the same connection or thread
        self.assertEqual(notes(), sorted([*3 * writes, "invoice", "invoice"]))

    def test_under_wsgi_it_is_outside_on_both_sides_of_ours(self) -> None:
        said, threads = keelwright.outside()(self.billing.write_plainly), self.enterContext(ThreadPoolExecutor(1))

        def counting(app: Any, write: Callable[[str], None]) -> Any:
            def middleware(*request: Any) -> Iterator[bytes]:
                write("before")
                threads.submit(said, "pool").result()
                threads.submit(contextvars.copy_context().run, write, "context").result()
                body = app(*request)
                write("after")
                yield from body

            return middleware

        behind = counting(self.wsgi(self.charge), said)
        client = self.serve_wsgi(counting(keelwright.wsgi.Middleware(behind, self.billing.kw), said), bare=True)
        self.check_outside(client, 2 * ["before", "pool", "context", "after"])

    def test_under_asgi_it_is_outside_on_both_sides_of_ours(self) -> None:
        said = keelwright.outside()(self.billing.write_plainly)

        async def counting(write: Callable[[str], None], request: Request, call_next: Any) -> Any:
            async def in_task() -> None:
                write("task")

            loop = asyncio.get_running_loop()
            (future := loop.create_future()).add_done_callback(lambda _: write("callback"))
            future.set_result(None)
            loop.call_later(0, write, "timer")
            await asyncio.gather(in_task(), asyncio.to_thread(write, "thread"), run_in_threadpool(write, "pool"), loop.run_in_executor(None, said, "executor"))
            return await call_next(request)

        app = Starlette(routes=[Mount("", self.asgi(self.charge))])
        app.add_middleware(BaseHTTPMiddleware, dispatch=partial(counting, said))
        app.add_middleware(keelwright.asgi.Middleware, kw=self.billing.kw)
        app.add_middleware(BaseHTTPMiddleware, dispatch=partial(counting, said))
        self.check_outside(self.serve_asgi(app), 2 * ["callback", "timer", "task", "thread", "pool", "executor"])

    def strays(self) -> dict[str, Callable[[], object]]:
        """Returns the ways in which code with no handle could leave a note."""
        other = self.serve_wsgi(self.wsgi(lambda tx: self.billing.write(tx, "stray")))
        return {
            "the pool": lambda: self.billing.write_plainly("stray"),
            "the transport": lambda: other.get("/"),
            "a transaction": lambda: self.kw.run(lambda tx: self.vessel.write(tx, "stray"), read_your_writes=True),
        }

    def test_before_or_after_a_joined_handler_it_is_refused_and_aborts_even_if_that_is_ignored(self) -> None:
        def stray(now: str) -> None:
            if now == when:
                with suppress(keelwright.UsageError):
                    write()

        def wsgi(*request: Any) -> Any:
            stray("before")
            body = self.wsgi(self.charge)(*request)
            stray("after")
            return body

        async def asgi(http: Any, receive: Any, send: Any) -> None:
            await asyncio.to_thread(stray, "before")
            await asyncio.to_thread(joined(lambda tx, request: self.charge(tx)), http)
            await asyncio.to_thread(stray, "after")
            await Response()(http, receive, send)

        clients, strays = (self.serve_wsgi(wsgi), self.serve_asgi(self.ours(asgi))), self.strays()
        for client, way, when in itertools.product(clients, strays, ("before", "after")):
            write = strays[way]
            with self.subTest(way=way, when=when):
                execute("DELETE FROM notes")
                self.check_aborts(get(client), "keelwright.outside")
                client.get("/").raise_for_status()  # a control, with no ticket
                self.assertEqual(notes(), ["invoice", "stray"])

    def test_a_route_with_no_wrapper_is_refused_for_a_joined_call(self) -> None:
        def wsgi(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            write()
            start_response("200 OK", [])
            return []

        async def asgi(*request: Any) -> None:
            await asyncio.to_thread(write)
            await Response()(*request)

        clients, strays = (self.serve_wsgi(wsgi), self.serve_asgi(self.ours(asgi))), self.strays()
        for client, way in itertools.product(clients, strays):
            write = strays[way]
            with self.subTest(way):
                execute("DELETE FROM notes")
                with self.assertLogs("keelwright"), self.assertRaisesRegex(keelwright.CallError, "@keelwright.joined"):
                    self.kw.run(get(client))
                self.assertEqual(notes(), [])
                client.get("/").raise_for_status()  # a control, with no ticket
                self.assertEqual(notes(), ["stray"])

    def test_a_handler_cannot_use_a_connection_that_middleware_has_taken(self) -> None:
        def providing(environ: WSGIEnvironment, start_response: StartResponse) -> Any:
            def work(tx: Handle) -> None:
                self.charge(tx)
                with suppress(keelwright.UsageError, psycopg.Error):
                    conn.execute(INSERT, ["escaped"])

            with self.billing.pool.connection() as conn:
                return self.wsgi(work)(environ, start_response)

        self.check_aborts(get(self.serve_wsgi(providing)), "no handle")

    def test_it_is_not_in_the_last_transaction_on_its_connection(self) -> None:
        async def front(http: Any, receive: Any, send: Any) -> None:
            if http["method"] == "GET":
                await asyncio.to_thread(execute, INSERT, "quota")  # which is refused only in a transaction's context
            await self.ours(self.asgi(Handle.may_do_nothing))(http, receive, send)

        client = self.serve_asgi(front)
        for size in range(1, 9):  # the server pauses for a long body, and resumes in the reader's context. Only some leave it reading at the end.
            self.kw.run(lambda tx, size=size: client.post("/", content=bytes(size * 70_000), **joining(tx)))  # type: ignore[misc]
            self.assertEqual((client.get("/").status_code, notes()), (200, ["quota"] * size))

    def test_importing_the_library_changes_no_server_framework_or_loop(self) -> None:
        program = """if True:
            import asyncio, concurrent.futures, contextvars, starlette.applications, uvicorn.protocols.http.h11_impl as h11
            owners = asyncio.BaseEventLoop, concurrent.futures.ThreadPoolExecutor, contextvars, starlette.applications.Starlette, h11.RequestResponseCycle
            before = [dict(vars(owner)) for owner in owners]
            import keelwright.aio, keelwright.asgi, keelwright.httpx, keelwright.psycopg, keelwright.wsgi
            assert before == [dict(vars(owner)) for owner in owners]
        """
        subprocess.run([sys.executable, "-B", "-c", program], check=True)
