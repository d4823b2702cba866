"""What the conformance suite cannot see: Python's own ways of losing a transaction's work, and bad input."""

import asyncio
import contextvars
import inspect
import gc
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import unittest
import weakref
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Any
from unittest import mock
from wsgiref.simple_server import WSGIRequestHandler, make_server
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

import httpx
import psycopg
import psycopg.rows
import psycopg_pool
import uvicorn
from starlette.applications import Starlette
from starlette.concurrency import run_in_threadpool
from starlette.middleware.base import BaseHTTPMiddleware
from starlette.responses import Response
from starlette.routing import Mount, Route

import keelwright
import keelwright.aio
import keelwright.asgi
import keelwright.httpx
import keelwright.wsgi
from keelwright import AbortedError, Decline, Key
from keelwright.psycopg import connect, connect_async, connection, connection_async

URL = os.environ["DATABASE_URL"]
INSERT = "INSERT INTO notes VALUES (%s)"


def write(note: str) -> None:
    with connect(URL) as db:
        db.execute(INSERT, [note])


def notes() -> list[str]:
    with connect(URL) as db:
        return [note for (note,) in db.execute("SELECT note FROM notes ORDER BY note")]


async def hand_writes_on() -> None:
    """Writes in each way that takes a context along, as middleware might. The log is meant to stay."""

    async def in_task() -> None:
        write("task")

    await asyncio.gather(in_task(), asyncio.to_thread(write, "thread"), run_in_threadpool(write, "pool"), return_exceptions=True)
    with keelwright.outside():
        await asyncio.to_thread(write, "log")


@contextmanager
def agent_paused(seconds: float) -> Iterator[None]:
    """Stops the agent's process until the block ends, or for so many seconds."""
    with socket.socket(socket.AF_UNIX) as probe:
        probe.connect(os.environ["KEELWRIGHT_AGENT"])
        pid, _, _ = struct.unpack("3i", probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
    assert pid > 0 and pid != os.getpid()
    resume = threading.Timer(seconds, os.kill, [pid, signal.SIGCONT])
    os.kill(pid, signal.SIGSTOP)
    resume.start()
    try:
        while resume.is_alive() and any(stat.read_text().rpartition(") ")[2][0] != "T" for stat in Path(f"/proc/{pid}/task").glob("*/stat")):
            time.sleep(0.001)  # its threads stop one by one
        yield
    finally:
        resume.cancel()
        os.kill(pid, signal.SIGCONT)


def await_agent() -> None:
    """Waits until an agent that was paused can commit again, so that the next test finds it so."""
    with keelwright.Keelwright() as kw:
        for _ in range(300):
            with suppress(keelwright.KeelwrightError):
                kw.run(lambda _: write("resumed"), read_your_writes=True)
                return
            time.sleep(0.1)


class Quiet(WSGIRequestHandler):
    def log_message(self, *_: object) -> None:
        pass


class Library(unittest.TestCase):
    def setUp(self) -> None:
        self.kw = self.enterContext(keelwright.Keelwright())
        self.billing = self.enterContext(keelwright.Keelwright(os.environ["BILLING_AGENT"]))
        with connect(URL) as db:
            db.execute("CREATE TABLE IF NOT EXISTS notes (note text); DELETE FROM notes")

    def check_joined(self, code: Callable[[], object], want: list[str]) -> None:
        """Shows that some code is inside the transaction: it leaves nothing after an abort, and its notes after a commit."""

        def decline(_: object) -> None:
            code()
            raise Decline("no")

        with self.assertRaisesRegex(AbortedError, "applied: no$"):
            self.kw.run(decline)
        self.assertEqual(notes(), [])
        self.kw.run(lambda _: code(), read_your_writes=True)
        self.assertEqual(notes(), want)

    def serve_wsgi(self, app: WSGIApplication, bare: bool = False) -> httpx.Client:
        """Uses the standard library's server, which does not keep the path as it was sent."""
        if not bare:
            app = keelwright.wsgi.Middleware(app, self.billing)
        server = self.enterContext(make_server("127.0.0.1", 0, app, handler_class=Quiet))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        return self.enterContext(httpx.Client(base_url=f"http://127.0.0.1:{server.server_port}", transport=keelwright.httpx.Transport("billing")))

    def test_a_pool_joins_and_keeps_its_settings(self) -> None:
        pool = self.enterContext(psycopg_pool.ConnectionPool(URL, kwargs={"row_factory": psycopg.rows.dict_row}))

        def query() -> None:
            with connection(pool) as db:
                self.assertEqual(db.execute(INSERT + " RETURNING note", ["a"]).fetchall(), [{"note": "a"}])
            self.assertEqual(notes(), ["a"])  # the next borrower gets tuples

        self.check_joined(query, ["a"])

    def test_a_thread_joins_with_a_copy_of_the_context(self) -> None:
        threads = self.enterContext(ThreadPoolExecutor())

        def start() -> None:
            context = contextvars.copy_context()
            threads.submit(lambda: context.run(write, "a")).result()

        self.check_joined(start, ["a"])

    def test_run_in_executor_joins_as_to_thread_does(self) -> None:
        threads = self.enterContext(ThreadPoolExecutor(1))

        async def work() -> None:
            loop = asyncio.get_running_loop()
            await loop.run_in_executor(None, write, "default")
            await loop.run_in_executor(threads, write, "own")
            self.assertFalse(threads.submit(keelwright.in_transaction).result())  # the thread's next job
            with keelwright.outside():
                self.assertFalse(await loop.run_in_executor(threads, keelwright.in_transaction))

        self.check_joined(lambda: asyncio.run(work()), ["default", "own"])

    def test_a_streamed_response_joins_up_to_its_close(self) -> None:
        class Body(list[bytes]):
            def close(self) -> None:
                write("b")

        def app(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
            assert "HTTP_KEELWRIGHT_TICKET" not in environ
            write("a")
            start_response("201 Created", [("Set-Cookie", "a=1"), ("Set-Cookie", "b=2")])(b"one ")
            return Body([b"two"])

        def call() -> None:
            response = client.post("/a b/é", params={"q": "a&b"})
            self.assertEqual((response.status_code, response.headers.get_list("set-cookie"), response.text), (201, ["a=1", "b=2"], "one two"))
            self.assertNotIn("keelwright-receipts", response.headers)

        client = self.serve_wsgi(app)
        self.check_joined(call, ["a", "b"])

    def test_a_joined_handler_that_raises_aborts_the_transaction(self) -> None:
        self.check_raising_aborts(RuntimeError)

    def test_a_joined_handler_that_declines_aborts_the_transaction(self) -> None:
        self.check_raising_aborts(Decline)

    def check_raising_aborts(self, kind: type[Exception]) -> None:
        def app(*_: object) -> Any:
            write("a")
            raise kind("broken")

        async def async_app(*_: object) -> None:
            app()

        async def call() -> None:
            base = httpx.ASGITransport(app=keelwright.asgi.Middleware(async_app, self.billing))  # type: ignore[arg-type]
            async with httpx.AsyncClient(transport=keelwright.httpx.AsyncTransport("billing", base)) as client:
                await client.get("http://billing/")

        client = self.serve_wsgi(app)
        for function in lambda _: client.get("/"), lambda _: asyncio.run(call()):
            with self.assertLogs("keelwright"), self.assertRaisesRegex(AbortedError, "broken"):
                self.kw.run(function)
        self.assertEqual(notes(), [])

    def test_a_forgotten_commit_aborts_the_transaction(self) -> None:
        for function in lambda _: connect().execute(INSERT, ["a"]), lambda _: connect().execute(INSERT, ["a"]).connection.close():
            with self.assertRaisesRegex(AbortedError, "commit it or roll it back"):
                self.kw.run(function)

    def test_what_closing_a_connection_rolls_back_is_not_read_afterwards(self) -> None:
        count, seen = "SELECT count(*) FROM notes", set()

        async def work() -> None:
            async with await connect_async(autocommit=True) as other:
                db = await connect_async()
                await db.execute(INSERT, ["a"])
                await db.close()
                seen.add(await (await other.execute(count)).fetchone())

        def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
            with connect(autocommit=True) as other:
                connect().execute(INSERT, ["a"]).connection.close()
                seen.add(other.execute(count).fetchone())
            asyncio.run(work())
            start_response("200 OK", [])
            return []

        client = self.serve_wsgi(app)
        for _ in range(100):  # the read would have to overtake the closing
            self.kw.run(lambda _: client.get("/").raise_for_status())
        self.assertEqual(seen, {(0,)})

    def test_what_closing_a_connection_in_a_pipeline_rolls_back_is_not_read_afterwards(self) -> None:
        count, seen = "SELECT count(*) FROM notes", set()

        async def work() -> None:
            async with await connect_async(autocommit=True) as other:
                db = await connect_async()
                await db.execute(INSERT, ["a"])
                with suppress(psycopg.OperationalError):  # a closed connection cannot leave its pipeline
                    async with db.pipeline():
                        await db.close()
                        seen.add(await (await other.execute(count)).fetchone())

        def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
            with connect(autocommit=True) as other:
                db = connect()
                db.execute(INSERT, ["a"])
                with suppress(psycopg.OperationalError), db.pipeline():
                    db.execute(INSERT, ["b"])
                    db.close()
                    seen.add(other.execute(count).fetchone())
            asyncio.run(work())
            start_response("200 OK", [])
            return []

        client = self.serve_wsgi(app)
        for _ in range(50):  # the read would have to overtake the closing
            with suppress(AbortedError):  # as on a busy machine
                self.kw.run(lambda _: client.get("/").raise_for_status())
        self.assertEqual(seen, {(0,)})

    def test_a_query_that_is_still_running_aborts_the_transaction(self) -> None:
        threads = self.enterContext(ThreadPoolExecutor())

        def function(_: object) -> None:
            db = connect(autocommit=True)
            running = threads.submit(db.execute, "SELECT pg_sleep(1)")
            while not db.lock.locked() and not running.done():
                time.sleep(0.001)

        with self.assertRaisesRegex(AbortedError, "query in progress"):
            self.kw.run(function)

    def test_a_cursor_that_is_kept_cannot_reach_the_next_transaction(self) -> None:
        kept = []
        self.kw.run(lambda _: kept.append(connect(autocommit=True).cursor()))

        def function(_: object) -> None:
            write("a")
            with self.assertRaisesRegex(psycopg.OperationalError, "closed"):
                kept[0].execute(INSERT, ["b"])

        self.check_joined(lambda: function(None), ["a"])

    def test_work_that_outlives_its_transaction_fails_unless_it_is_outside(self) -> None:
        contexts = []

        def function(_: object) -> None:
            contexts.append(contextvars.copy_context())
            with keelwright.outside():
                contexts.append(contextvars.copy_context())

        self.kw.run(function)
        with self.assertRaises(keelwright.EndedError):
            contexts[0].run(write, "a")
        contexts[1].run(write, "b")
        self.assertEqual(notes(), ["b"])

    def test_a_task_that_is_cancelled_leaves_nothing(self) -> None:
        async def main() -> None:
            written = asyncio.Event()

            async def function(_: object) -> None:
                async with connection_async(pool) as db:
                    await db.execute(INSERT, ["a"])
                written.set()
                await asyncio.sleep(60)

            async def again(_: object) -> None:
                async with await connect_async() as db:
                    await db.execute(INSERT, ["b"])

            async with keelwright.aio.Keelwright() as kw, psycopg_pool.AsyncConnectionPool(URL) as pool:
                task = asyncio.create_task(kw.run(function))
                await written.wait()
                task.cancel()
                with self.assertRaises(asyncio.CancelledError):
                    await task
                await kw.run(again, read_your_writes=True)

        asyncio.run(main())
        self.assertEqual(notes(), ["b"])

    def test_a_step_that_is_cancelled_aborts_even_if_that_is_ignored(self) -> None:
        def handler(_: object) -> None:
            write("a")
            handling.set()
            cancelled.wait()

        async def function(tx: keelwright.aio.Transaction) -> None:
            step = asyncio.ensure_future(tx.step("billing", ""))
            await asyncio.to_thread(handling.wait, 10)
            step.cancel()  # as asyncio.wait_for does
            await asyncio.wait([step])
            cancelled.set()
            await asyncio.sleep(0.2)  # the step succeeds meanwhile, so the agent has no reason of its own to abort

        async def main() -> None:
            async with keelwright.aio.Keelwright() as kw:
                await kw.run(function, read_your_writes=True)

        handling, cancelled = threading.Event(), threading.Event()
        self.billing.serve({"billing": handler})
        with self.assertRaisesRegex(AbortedError, "interrupted"):
            asyncio.run(main())
        self.assertEqual(notes(), [])

    def test_a_function_whose_work_has_not_run_aborts_the_transaction(self) -> None:
        async def generator(_: object) -> AsyncIterator[None]:
            write("a")
            yield

        async def work() -> None:
            write("a")

        async def forgets_to_await(_: object) -> object:
            return work()

        async def main() -> None:
            async with keelwright.aio.Keelwright() as kw:
                await kw.run(forgets_to_await)

        runs: list[Callable[[], object]] = [lambda: self.kw.run(generator), lambda: asyncio.run(main())]
        for run in runs:
            with self.subTest(), self.assertRaisesRegex(AbortedError, "a coroutine or a generator"):
                run()

    def test_a_function_that_returns_a_future_aborts_the_transaction(self) -> None:
        async def work() -> None:
            write("a")

        async def forgets_to_await(_: object) -> object:
            return asyncio.gather(work(), return_exceptions=True)

        async def main() -> None:
            async with keelwright.aio.Keelwright() as kw:
                with self.assertRaisesRegex(AbortedError, "returned a future"):
                    await kw.run(forgets_to_await)
                await kw.run(lambda _: asyncio.gather(work()), read_your_writes=True)  # a control, since run awaits this one

        asyncio.run(main())
        self.assertEqual(notes(), ["a"])

    def test_a_forked_worker_has_its_own_connections(self) -> None:
        def function(tx: keelwright.Transaction) -> None:
            write(name)
            tx.set_result("n", f"{name}{i}")

        name: str
        i: int
        self.kw.run(lambda _: write("before"))
        name, child = "parent", os.fork()
        try:
            name = name if child else "child"
            for i in range(20):
                result = self.kw.run(function, read_your_writes=True)
                self.assertEqual(result.values["n"].decode(), f"{name}{i}")
        finally:
            if not child:
                os._exit(0)  # a failure shows in the notes
        os.waitpid(child, 0)
        self.assertEqual(notes(), ["before"] + 20 * ["child"] + 20 * ["parent"])

    def test_an_abort_has_what_the_function_raised_as_its_cause(self) -> None:
        for raised in KeyError(), ValueError("\ud800"), ValueError("x" * (7 << 20)):

            def function(_: object) -> None:
                raise raised

            with self.assertRaises(AbortedError) as caught:
                self.kw.run(function)
            self.assertIs(caught.exception.__cause__, raised)

    def test_the_trace_function_is_asked_for_each_step(self) -> None:
        first, second = (f"00-{'1' * 32}-{span * 16}-01" for span in "12")
        parents = iter([first, second])
        traced = self.enterContext(keelwright.Keelwright(trace=lambda: {"traceparent": next(parents), "baggage": "ignored"}))
        self.kw.serve({"vessel": lambda part: part.trace["traceparent"]})
        self.assertEqual(traced.run(lambda tx: tx.step("vessel", "")).values["vessel"].decode(), second)

    def test_bad_input_gets_a_clear_error_and_the_connection_survives_it(self) -> None:
        async def forgotten(_: object) -> None:
            pass

        kw: Any = self.kw
        kw.serve({"vessel": lambda part: {} if part.payload else "fine"})
        lost = self.enterContext(keelwright.Keelwright("/no/such.sock"))
        cases: list[tuple[Callable[[], object], str]] = [
            (lambda: kw.commit("vessel"), "mapping from services to payloads"),
            (lambda: kw.commit({"vessel": {"slots": 3}}), "payload for vessel must be bytes or str"),
            (lambda: kw.commit({"vessel": bytes(7 << 20)}), "larger than 6 MiB"),
            (lambda: kw.exec({"vessel": ""}, key="k"), "key must be"),
            (lambda: kw.exec({"vessel": ""}, key=Key("vessel", "\ud800")), "malformed"),
            (lambda: kw.exec({"vessel": ""}, timeout=5000), "at most 600 seconds"),
            (lambda: kw.exec({"vessel": "a dict"}), "result must be bytes or str"),
            (lambda: kw.run(forgotten), "use keelwright.aio"),
            (lambda: kw.run(lambda _: kw.commit({"vessel": ""})), "cannot be part of another transaction"),
            (lambda: kw.run(lambda tx: tx.set_result("big", bytes(7 << 20))), "larger than 6 MiB"),
            (lambda: kw.serve({"yard": print}), 'not for "yard"'),
            (lambda: lost.commit({"vessel": ""}, timeout=0.2), "nothing happened.*/no/such.sock"),
        ]
        with self.assertLogs("keelwright"):
            for code, message in cases:
                with self.subTest(message), self.assertRaisesRegex(Exception, message):
                    code()
        self.assertEqual(kw.exec({"vessel": ""}).values["vessel"], b"fine")

    def commits(self, function: Callable[[keelwright.Transaction], object]) -> bool:
        try:
            self.kw.run(function, read_your_writes=True)
        except keelwright.AbortedError:
            return False
        return True

    def abort_a_call_of_a_mounted_application(self, inner_has_middleware: bool) -> None:
        def charge(_: object) -> Response:
            with connect(URL) as db:
                db.execute(INSERT, ["invoice"])
            return Response(status_code=201)

        async def call() -> None:
            async with httpx.AsyncClient(transport=keelwright.httpx.AsyncTransport("billing", base)) as client:
                (await client.post("http://billing/v1/charges")).raise_for_status()
            raise keelwright.Decline("sold out")

        billing = self.enterContext(keelwright.Keelwright(os.environ["BILLING_AGENT"]))
        inner = Starlette(routes=[Route("/charges", charge, methods=["POST"])])
        outer = Starlette(routes=[Mount("/v1", inner)])
        for app in [outer, inner] if inner_has_middleware else [outer]:
            app.add_middleware(keelwright.asgi.Middleware, kw=billing)
        base = httpx.ASGITransport(app=outer)  # type: ignore[arg-type]
        with self.assertRaisesRegex(keelwright.AbortedError, "sold out"):
            self.kw.run(lambda _: asyncio.run(call()))
        self.assertEqual(notes(), [])

    def test_an_abort_leaves_nothing_of_a_request_that_passed_the_middleware_twice(self) -> None:
        self.abort_a_call_of_a_mounted_application(inner_has_middleware=True)

    def test_control_an_abort_leaves_nothing_of_a_request_that_passed_the_middleware_once(self) -> None:
        self.abort_a_call_of_a_mounted_application(inner_has_middleware=False)

    def test_a_step_that_fails_ends_the_try_even_if_the_function_ignores_the_error(self) -> None:
        def book(tx: keelwright.Transaction) -> None:
            with connect(URL) as db:
                db.execute(INSERT, ["booking"])
            with suppress(Exception):
                tx.step("billing", {"amount": 3600})  # type: ignore[arg-type]

        self.assertEqual((self.commits(book), notes()), (False, []))

    def test_a_request_ends_soon_after_its_timeout_while_the_agent_is_paused(self) -> None:
        self.addCleanup(await_agent)
        self.kw.services()
        with agent_paused(9), self.assertRaises(keelwright.KeelwrightError):
            began = time.monotonic()
            try:
                self.kw.commit({"vessel": ""}, timeout=0.2)
            finally:
                took = time.monotonic() - began
        self.assertLess(took, 7)

    def test_the_event_loop_runs_while_the_agent_is_paused(self) -> None:
        self.addCleanup(await_agent)

        async def main() -> float:
            async with keelwright.aio.Keelwright() as kw:
                await kw.services()
                with agent_paused(4):
                    began = time.monotonic()
                    requests = [asyncio.create_task(kw.commit({"nobody": bytes(60_000)}, timeout=0.2)) for _ in range(40)]
                    await asyncio.sleep(0.1)
                    took = time.monotonic() - began
                await asyncio.gather(*requests, return_exceptions=True)
            return took

        self.assertLess(asyncio.run(main()), 2, "sleep(0.1) took this long")

    def test_a_worker_that_was_forked_in_c_gets_its_answers(self) -> None:
        """uWSGI forks so by default: Python's hooks for a fork do not run."""
        program = """if True:
            import ctypes, keelwright, os, signal, time
            kw = keelwright.Keelwright()
            kw.services()
            time.sleep(0.2)
            if child := ctypes.PyDLL(None).fork():
                os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) != 0)
            signal.alarm(6)
            kw.exec({"billing": "invoice"}, key=keelwright.Key("billing", str(time.time())), read_your_writes=True, timeout=1)
            os._exit(0)
        """

        def charge(part: keelwright.Part) -> None:
            with connect() as db:
                db.execute(INSERT, [part.payload.decode()])

        self.enterContext(keelwright.Keelwright(os.environ["BILLING_AGENT"])).serve({"billing": charge})
        answered = subprocess.run([sys.executable, "-B", "-c", program]).returncode == 0
        self.assertEqual({"answered": answered, "applied": notes()}, {"answered": True, "applied": ["invoice"]})

    def test_a_query_ends_soon_while_the_agent_is_paused(self) -> None:
        self.addCleanup(await_agent)

        def function(_: object) -> None:
            with connect(autocommit=True) as db, agent_paused(9):
                db.execute("SELECT 1")

        began = time.monotonic()
        with self.assertRaises(keelwright.KeelwrightError):
            self.kw.run(function)
        self.assertLess(time.monotonic() - began, 8)

    def test_a_connection_from_before_the_transaction_cannot_escape_it(self) -> None:
        def escape(db: psycopg.Connection[Any]) -> None:
            def function(_: object) -> None:
                with suppress(psycopg.Error):
                    db.execute(INSERT, ["escaped"])

            with keelwright.outside(), self.assertRaisesRegex(AbortedError, "opened before"):
                self.kw.run(function)

        async def main() -> None:
            async with keelwright.aio.Keelwright() as kw, psycopg_pool.AsyncConnectionPool(URL) as pool:
                async with await connect_async(URL) as opened, connection_async(pool) as pooled:
                    for db in opened, pooled:
                        with self.assertRaisesRegex(AbortedError, "opened before"):
                            await kw.run(lambda _: db.execute(INSERT, ["escaped"]))

        with psycopg_pool.ConnectionPool(URL) as pool, connect(URL) as opened, connection(pool) as pooled:
            escape(opened)
            escape(pooled)
        self.kw.run(lambda _: escape(connect(autocommit=True)), read_your_writes=True)  # another transaction's
        asyncio.run(main())
        self.assertEqual(notes(), [])

    def test_a_pools_settings_are_obeyed_or_refused(self) -> None:
        query = "SELECT concat_ws(' ', current_schema, current_user, current_setting('timezone'), current_setting('app.region', true))"
        set_up, kwargs = "SET timezone = 'Asia/Tokyo'; SET ROLE clerk", {"options": "-c search_path=tenant -c app.region=north", "autocommit": True}
        got: list[object] = []

        def configure(db: psycopg.Connection[Any]) -> None:
            db.execute(set_up)

        async def configure_async(db: psycopg.AsyncConnection[Any]) -> None:
            await db.execute(set_up)

        def ask(_: object) -> None:
            with connection(pool) as db:
                got.append(db.execute(query).fetchone())

        async def main() -> None:
            async def ask(_: object) -> None:
                async with connection_async(pool) as db:
                    got.append(await (await db.execute(query)).fetchone())

            async with keelwright.aio.Keelwright() as kw, psycopg_pool.AsyncConnectionPool(URL, kwargs=kwargs, configure=configure_async) as pool:
                await kw.run(ask)

        with connect(URL) as db:
            db.execute("CREATE ROLE clerk; CREATE SCHEMA tenant AUTHORIZATION clerk")
        pool = self.enterContext(psycopg_pool.ConnectionPool(URL, kwargs=kwargs, configure=configure))
        self.kw.run(ask)
        asyncio.run(main())
        self.assertEqual(got, 2 * [("tenant clerk Asia/Tokyo north",)])

        pool = self.enterContext(psycopg_pool.ConnectionPool(URL, configure=lambda db: setattr(db, "isolation_level", psycopg.IsolationLevel.SERIALIZABLE)))
        for function, message in [
            (ask, "READ COMMITTED"),
            (lambda _: connect(URL, options="-c default_transaction_isolation=serializable"), "READ COMMITTED"),
            (lambda _: connect(URL, dbname="template1"), 'for the database "template1"'),
        ]:
            with self.subTest(message), self.assertRaisesRegex(AbortedError, message):
                self.kw.run(function)

    def test_a_transaction_follows_a_change_to_what_new_connections_have(self) -> None:
        def execute(statement: Any) -> None:
            with connect(URL) as db:
                db.execute(statement)

        def through_pool(_: object) -> None:
            with connection(pool) as db:
                db.execute(note)

        note = b"INSERT INTO notes VALUES (current_setting('app.release'))"
        pool = self.enterContext(psycopg_pool.ConnectionPool(URL))
        self.addCleanup(execute, "ALTER ROLE CURRENT_USER RESET app.release")
        for release, wait in ("v1", 0), ("v2", 1.1):
            execute(f"ALTER ROLE CURRENT_USER SET app.release = '{release}'")
            self.kw.run(lambda _: execute(note), read_your_writes=True)
            time.sleep(wait)
            self.kw.run(through_pool, read_your_writes=True)
        self.assertEqual(notes(), ["v1", "v1", "v2", "v2"])

    def test_a_server_that_only_a_variable_names_is_not_taken_for_the_agents(self) -> None:
        def function(_: object) -> None:
            with connect() as db:
                db.execute(INSERT, ["a"])

        for variable in {"PGPORT": "1"}, {"PGHOSTADDR": "nowhere"}:
            with self.subTest(variable), mock.patch.dict(os.environ, variable, clear=True), self.assertRaises(AbortedError):
                self.kw.run(function, read_your_writes=True)
        self.assertEqual(notes(), [])

    def test_a_burst_of_borrowers_shares_a_probe(self) -> None:
        probes: list[float] = []

        def configure(_: object) -> None:
            if keelwright.in_transaction():
                probes.append(time.monotonic())
                time.sleep(0.2)

        def select() -> None:
            with connection(pool) as db:
                db.execute("SELECT 1")

        def borrow(context: contextvars.Context) -> None:
            context.run(select)

        def burst(_: object) -> None:
            for borrower in [threads.submit(borrow, contextvars.copy_context()) for _ in range(8)]:
                borrower.result()

        pool = self.enterContext(psycopg_pool.ConnectionPool(URL, configure=configure, min_size=1))
        threads = self.enterContext(ThreadPoolExecutor(8))
        began = time.monotonic()
        with suppress(AbortedError):  # only the probes count here
            self.kw.run(burst)
        self.assertLessEqual(len(probes), 1 + time.monotonic() - began)  # one a second

    def test_a_probe_that_hangs_does_not_stop_later_transactions(self) -> None:
        hanging, over = threading.Event(), threading.Event()

        def configure(_: object) -> None:
            if keelwright.in_transaction() and not hanging.is_set():
                hanging.set()
                over.wait()

        def borrow(_: object) -> None:
            with connection(pool) as db:
                db.execute("SELECT 1")

        pool = self.enterContext(psycopg_pool.ConnectionPool(URL, configure=configure, min_size=1))
        self.enterContext(ThreadPoolExecutor(1)).submit(self.kw.run, borrow)
        self.addCleanup(over.set)
        self.assertTrue(hanging.wait(60))
        time.sleep(2.1)
        self.kw.run(borrow)

    def test_a_read_only_pool_cannot_write(self) -> None:
        pool = self.enterContext(psycopg_pool.ConnectionPool(URL, configure=lambda db: setattr(db, "read_only", True)))

        def run(statement: bytes) -> None:
            with connection(pool) as db:
                db.execute(statement)

        self.kw.run(lambda _: run(b"SELECT 1"))
        with self.assertRaisesRegex(AbortedError, "read-only"):
            self.kw.run(lambda _: run(b"CREATE TABLE written ()"))

    def test_reading_rows_does_not_hand_the_interpreter_to_another_thread(self) -> None:
        """Under load each handover goes to another core, and a threaded application then collapses."""
        turns: list[None] = []
        done = threading.Event()

        def rival() -> None:
            while not done.wait(0.0001):
                turns.append(None)

        self.addCleanup(sys.setswitchinterval, sys.getswitchinterval())
        self.addCleanup(done.set)
        sys.setswitchinterval(100)  # so that a thread keeps the interpreter until it gives it up
        threading.Thread(target=rival).start()
        with connect(URL) as db:
            cursor = db.execute("SELECT generate_series(1, 20000)")
            gc.collect()  # or an earlier test's socket might be closed meanwhile
            before = len(turns)
            cursor.fetchall()
            self.assertEqual(len(turns), before)

    @unittest.skipUnless(sys.platform == "linux", "psycopg traces a connection only on Linux")
    def test_a_made_up_setting_that_a_pool_makes_is_obeyed(self) -> None:
        def configure(db: psycopg.Connection[Any]) -> None:
            db.execute("""SET "app"."region" = 'north'""")
            db.cursor().executemany("SELECT set_config(%s, %s, false)", [("app.desk", "front"), ("app.shift", "late")])

        def note(_: object) -> None:
            with connection(pool) as db:
                db.execute("INSERT INTO notes SELECT current_setting('app.' || name, true) FROM unnest('{region,desk,shift}'::text[]) AS name")

        pool = self.enterContext(psycopg_pool.ConnectionPool(URL, kwargs={"autocommit": True}, configure=configure))
        self.kw.run(note, read_your_writes=True)
        self.assertEqual(notes(), ["front", "late", "north"])

    def test_a_made_up_setting_is_obeyed_or_refused_however_a_pool_makes_it(self) -> None:
        def saying(statement: Any) -> Any:
            return lambda db: db.execute(statement)

        class Regional(psycopg.Connection[Any]):
            @classmethod
            def connect(cls, *args: Any, **options: Any) -> Any:
                north(db := super().connect(*args, **options))
                return db

        class ForEachBorrower(psycopg_pool.ConnectionPool):
            def getconn(self, timeout: float | None = None) -> Any:
                north(db := super().getconn(timeout))
                return db

        def note(_: object) -> None:
            with connection(pool) as db:
                db.execute("INSERT INTO notes VALUES (concat(current_setting('app.region', true)))")

        north, ordinary = saying("SET app.region = 'north'"), psycopg_pool.ConnectionPool
        with connect(URL) as db:
            db.execute("CREATE FUNCTION choose(name text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.' || name, 'north', false)$$")
        self.addCleanup(lambda: connect(URL, autocommit=True).execute("DROP FUNCTION choose").connection.close())
        cases: dict[str, tuple[Any, dict[str, Any], str]] = {
            "as it connects": (ordinary, {"connection_class": Regional}, ""),
            "by a computed name": (ordinary, {"configure": saying("SELECT\nset_config('app.' || 'region', 'north', false)")}, "whose name it computes"),
            "by a routine": (ordinary, {"configure": saying("SELECT choose('region')")}, "whose name it computes"),
            "in a subclass": (ForEachBorrower, {}, "its own getconn"),
            "in a check": (ordinary, {}, "SET"),
            "darwin": (ordinary, {"configure": north}, "only on Linux"),
        }
        for name, (kind, options, refusal) in cases.items():
            with self.subTest(name), kind(URL, kwargs={"autocommit": True}, min_size=1, **options) as pool:
                pool._check = north if name == "in a check" else None  # which psycopg_pool has had since 3.2
                expected: Any = self.assertRaisesRegex(Exception, refusal) if refusal else nullcontext()
                with mock.patch("sys.platform", name if name == "darwin" else sys.platform), expected:
                    self.kw.run(note, read_your_writes=True)
                self.assertEqual(notes(), ["north"])  # of the first case

    def test_what_wsgi_middleware_in_front_writes_does_not_survive_an_abort(self) -> None:
        def routes(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            start_response("200 OK", [])
            return []

        def front(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
            with suppress(keelwright.UsageError):
                write("before")
            body = keelwright.wsgi.Middleware(routes, self.billing)(environ, start_response)
            with suppress(keelwright.UsageError):
                write("after")
            with keelwright.outside():
                write("log")
            return body

        def decline(_: object) -> None:
            client.get("/")
            raise Decline("no")

        client = self.serve_wsgi(front, bare=True)
        self.assertRaisesRegex(AbortedError, "applied: no$", self.kw.run, decline)
        self.assertEqual(notes(), ["log"])
        client.get("/")
        self.assertEqual(notes(), ["after", "before", "log", "log"])

    def test_what_a_decorator_in_front_writes_does_not_survive_an_abort(self) -> None:
        def routes(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            start_response("200 OK", [])
            return []

        def front(*request: Any) -> Iterable[bytes]:
            with suppress(keelwright.UsageError):
                write("quota")
            return keelwright.wsgi.Middleware(routes, self.billing)(*request)

        def decline(_: object) -> None:
            client.get("/")
            raise Decline("no")

        client = self.serve_wsgi(front, bare=True)
        self.assertRaisesRegex(AbortedError, "applied: no$", self.kw.run, decline)
        self.assertEqual(notes(), [])

    def abort_behind_asgi_middleware(self, act: Callable[[], Any]) -> None:
        async def front(http: Any, receive: Any, send: Any) -> None:
            with suppress(keelwright.UsageError):
                await act()
            await keelwright.asgi.Middleware(Response(), self.billing)(http, receive, send)

        async def server(*request: Any) -> None:
            await asyncio.create_task(front(*request), context=contextvars.Context())

        async def call() -> None:
            base = httpx.ASGITransport(app=server)
            async with httpx.AsyncClient(transport=keelwright.httpx.AsyncTransport("billing", base)) as client:
                await client.get("http://billing/")
            raise Decline("no")

        self.assertRaisesRegex(AbortedError, "applied: no$", self.kw.run, lambda _: asyncio.run(call()))
        self.assertEqual(notes(), [])

    def test_what_asgi_middleware_in_front_writes_does_not_survive_an_abort(self) -> None:
        async def count() -> None:
            async with await connect_async(URL) as db:
                await db.execute(INSERT, ["quota"])

        self.abort_behind_asgi_middleware(count)

    def test_what_middleware_in_front_writes_in_another_thread_does_not_survive_an_abort(self) -> None:
        self.abort_behind_asgi_middleware(lambda: asyncio.to_thread(write, "quota"))
        self.abort_behind_asgi_middleware(lambda: run_in_threadpool(write, "quota"))
        self.abort_behind_asgi_middleware(lambda: asyncio.get_running_loop().run_in_executor(None, write, "quota"))

    def abort_behind_a_callback(self, schedule: Callable[[Callable[..., None]], object]) -> None:
        async def act() -> None:
            done = asyncio.Event()

            def count(*_: object) -> None:
                with suppress(keelwright.UsageError):
                    write("quota")
                done.set()

            schedule(count)
            await done.wait()

        self.abort_behind_asgi_middleware(act)

    def test_what_middleware_in_front_writes_in_a_task_or_a_timer_does_not_survive_an_abort(self) -> None:
        async def count() -> None:
            write("quota")

        self.abort_behind_asgi_middleware(lambda: asyncio.gather(count()))
        self.abort_behind_a_callback(lambda count: asyncio.get_running_loop().call_later(0, count))

    def test_what_middleware_in_front_writes_in_a_futures_callback_does_not_survive_an_abort(self) -> None:
        self.abort_behind_a_callback(lambda count: asyncio.create_task(asyncio.sleep(0)).add_done_callback(count))

    def serve_unmarked(self, app: Any) -> httpx.Client:
        """Stands for a server that starts each request in a way which gives it no mark."""

        class Exchange:
            def __init__(self, *request: Any) -> None:
                self.request = request

            async def run(self) -> None:
                await app(*self.request)

        async def server(http: Any, receive: Any, send: Any) -> None:
            await asyncio.Task(Exchange(http, receive, send).run(), context=contextvars.Context())  # type: ignore[call-arg]

        return self.serve_asgi(server)

    def test_a_server_may_give_the_middleware_its_arguments_by_name(self) -> None:
        async def daphne(http: Any, receive: Any, send: Any) -> None:
            await keelwright.asgi.Middleware(Response(), self.billing)(scope=http, receive=receive, send=send)

        client = self.serve_asgi(daphne)
        self.assertEqual(client.get("/").status_code, 200)
        self.kw.run(lambda _: client.get("/").raise_for_status())

    def test_a_request_that_middleware_has_had_with_no_mark_cannot_join(self) -> None:
        async def routes(*request: Any) -> None:
            write("routes")
            await Response()(*request)

        ours = keelwright.asgi.Middleware(routes, self.billing)
        starlette = Starlette(routes=[Mount("", ours)])

        async def calls(http: Any, receive: Any, send: Any) -> None:
            await ours(http, receive, send)

        async def starts_a_task(*request: Any) -> None:
            await asyncio.create_task(ours(*request))

        async def calls_starlette(http: Any, receive: Any, send: Any) -> None:
            await starlette(http, receive, send)

        def returns(http: Any, receive: Any, send: Any) -> Any:
            return ours(http, receive, send)

        def returns_starlette(*request: Any) -> Any:
            return starlette(*request)

        for front in calls, starts_a_task, calls_starlette, returns, returns_starlette:
            client = self.serve_unmarked(front)
            with self.assertRaisesRegex(keelwright.KeelwrightError, f"{front.__name__} is in front of Keelwright's middleware"):
                self.kw.run(lambda _: client.get("/"))
        self.assertEqual(notes(), [])
        self.assertEqual(client.get("/").status_code, 200)  # with no transaction
        outermost: Any
        for outermost in ours, starlette:
            self.assertTrue(inspect.iscoroutinefunction(outermost.__call__))  # by which servers know an application
            client = self.serve_unmarked(outermost)
            self.kw.run(lambda _: client.get("/"), read_your_writes=True)
        self.assertEqual(notes(), ["routes"] * 3)

    @unittest.expectedFailure  # known bug join-29
    def test_what_a_plain_function_in_front_writes_in_a_callback_does_not_survive_an_abort(self) -> None:
        def count(_: object) -> None:
            with suppress(keelwright.UsageError):
                write("quota")

        def front(http: Any, receive: Any, send: Any) -> Any:  # it has returned before any code of the library runs
            (future := asyncio.get_running_loop().create_future()).add_done_callback(count)
            future.set_result(None)

            async def later() -> None:
                await keelwright.asgi.Middleware(Response(), self.billing)(http, receive, send)

            return later()

        def decline(_: object) -> None:
            client.get("/")
            raise Decline("no")

        client = self.serve_unmarked(front)
        self.assertRaises(AbortedError, self.kw.run, decline)
        self.assertEqual(notes(), [])

    def test_what_wsgi_middleware_in_front_hands_on_does_not_survive_an_abort(self) -> None:
        threads = self.enterContext(ThreadPoolExecutor(1))  # so every request has the same

        def attempt(note: str) -> None:
            with suppress(keelwright.UsageError):
                write(note)

        def routes(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            threads.submit(write, "behind").result()  # which is outside the transaction, as any thread is that is not given it
            start_response("200 OK", [])
            return []

        def front(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
            threads.submit(attempt, "pool").result()
            (thread := threading.Thread(target=contextvars.copy_context().run, args=[attempt, "thread"])).start()
            thread.join()
            with keelwright.outside():
                threads.submit(write, "log").result()
            return keelwright.wsgi.Middleware(routes, self.billing)(environ, start_response)

        def decline(_: object) -> None:
            client.get("/")
            raise Decline("no")

        client = self.serve_wsgi(front, bare=True)
        self.assertRaisesRegex(AbortedError, "applied: no$", self.kw.run, decline)
        self.assertEqual(notes(), ["behind", "log"])
        client.get("/")  # with no transaction
        self.assertEqual(notes(), ["behind", "behind", "log", "log", "pool", "thread"])

    def test_a_plain_request_is_not_refused_for_the_ticket_of_the_last_on_its_connection(self) -> None:
        async def front(http: Any, _receive: object, _send: object) -> contextvars.Context:
            if not http["headers"]:
                write("here")
                await hand_writes_on()
            return contextvars.copy_context()  # as a loop does when the request has it resume reading

        async def server() -> None:
            kept = await front({"type": "http", "asgi": {}, "headers": [(b"keelwright-ticket", b"")]}, mock.AsyncMock(), mock.AsyncMock())
            await asyncio.create_task(front({"type": "http", "asgi": {}, "headers": []}, mock.AsyncMock(), mock.AsyncMock()), context=kept)

        asyncio.run(server())
        self.assertEqual(notes(), ["here", "log", "pool", "task", "thread"])

    def test_the_search_for_a_request_runs_none_of_the_applications_code(self) -> None:
        class LazyUser:  # as Django's is
            @property  # type: ignore[misc]
            def __class__(self) -> type:
                write("loaded")
                return object

        class Loading(dict[str, object]):
            def __missing__(self, _: str) -> None:
                write("missing")

        class Session(dict[str, str]):
            def __contains__(self, _: object) -> bool:
                write("touched")
                return False

        async def handle(_argument: object, note: str) -> None:
            await asyncio.create_task(asyncio.to_thread(write, note))

        arguments = {"dead": weakref.proxy(Session()), "json": {"asgi": {}, "type": "http", "headers": [1]}, "lazy": LazyUser(),
                     "loading": Loading(asgi={}), "session": Session()}
        for note, argument in arguments.items():
            with self.subTest(note):
                asyncio.run(handle(argument, note))
        self.assertEqual(notes(), list(arguments))

    def test_what_middleware_in_front_writes_about_its_request_does_not_survive_an_abort(self) -> None:
        def record(fields: dict[str, object], note: str) -> None:
            write(note)

        self.abort_behind_asgi_middleware(lambda: asyncio.to_thread(record, {"REQUEST_METHOD": "GET"}, "audit"))
        self.abort_behind_asgi_middleware(lambda: asyncio.to_thread(record, {"type": "http", "asgi": {}}, "audit"))

    def test_what_middleware_in_front_writes_about_a_redacted_request_does_not_survive_an_abort(self) -> None:
        def record(request: dict[str, object], note: str) -> None:
            write(note)

        self.abort_behind_asgi_middleware(lambda: asyncio.to_thread(record, {"type": "http", "asgi": {}, "headers": []}, "audit"))
        self.abort_behind_asgi_middleware(lambda: asyncio.to_thread(record, {"REQUEST_METHOD": "GET", "wsgi.input": None}, "audit"))

    def test_what_wsgi_middleware_in_front_writes_as_its_body_is_closed_does_not_survive_an_abort(self) -> None:
        closed = threading.Semaphore(0)

        class Counted(list[bytes]):  # as with Werkzeug's ClosingIterator
            def close(self) -> None:
                with suppress(keelwright.UsageError):
                    write("quota")
                closed.release()

        def routes(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
            start_response("200 OK", [])
            return []

        def decline(_: object) -> None:
            client.get("/")
            raise Decline("no")

        apps: dict[str, WSGIApplication] = {"/": keelwright.wsgi.Middleware(routes, self.billing), "/aside": routes}
        client = self.serve_wsgi(lambda environ, start: Counted(apps[environ["PATH_INFO"]](environ, start)), bare=True)
        self.assertRaisesRegex(AbortedError, "applied: no$", self.kw.run, decline)
        self.assertEqual((closed.acquire(timeout=10), notes()), (True, []))
        client.get("/aside")  # on the same thread, with no transaction, and not by way of our middleware
        self.assertEqual((closed.acquire(timeout=10), notes()), (True, ["quota"]))

    def test_a_response_that_fails_once_it_has_begun_commits_nothing(self) -> None:
        def wsgi(_: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
            start_response("200 OK", [])
            try:
                write("half")
                yield b"so far"
                raise LookupError("a bug")
            except LookupError:
                start_response("404 Not Found", [], sys.exc_info())

        async def asgi(http: Any, _receive: object, send: Any) -> None:
            write("half")
            await send({"type": "http.response.start", "status": 500 if http["path"] == "/twice" else 200})
            if http["path"] == "/twice":
                await send({"type": "http.response.start", "status": 200})
            await send({"type": "http.response.body", "more_body": http["path"] == "/unfinished"})

        client = self.serve_asgi(keelwright.asgi.Middleware(asgi, self.billing))
        for caller, path in (self.serve_wsgi(wsgi), "/wsgi"), (client, "/twice"), (client, "/unfinished"):
            with self.subTest(path), self.assertLogs("keelwright"), self.assertRaises(AbortedError):
                self.kw.run(lambda _: caller.get(path), read_your_writes=True)
        self.kw.run(lambda _: client.get("/control"), read_your_writes=True)
        self.assertEqual(notes(), ["half"])

    def test_a_plain_request_is_not_refused_for_the_ticket_of_the_last_on_its_thread(self) -> None:
        def body() -> Iterator[bytes]:  # which the server runs, in no call that has the request
            write("streamed")
            yield b""

        def routes(_: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
            start_response("200 OK", [])
            return body()

        def front(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
            def write_back() -> None:  # as asgiref's async_to_sync does when it returns
                if environ["REQUEST_METHOD"] == "POST":
                    for variable, value in contextvars.copy_context().items():
                        variable.set(value)

            if environ["PATH_INFO"] == "/aside":
                return routes(environ, start_response)
            write_back()
            response = keelwright.wsgi.Middleware(routes, self.billing)(environ, start_response)
            write_back()
            return response

        client = self.serve_wsgi(front, bare=True)
        self.kw.run(lambda _: client.post("/"), read_your_writes=True)
        self.assertEqual((client.get("/").status_code, notes()), (200, ["streamed"] * 2))
        self.kw.run(lambda _: client.post("/"), read_your_writes=True)
        self.assertEqual((client.get("/aside").status_code, notes()), (200, ["streamed"] * 4))

    def serve_asgi(self, app: Any) -> httpx.Client:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        server = uvicorn.Server(uvicorn.Config(app, interface="asgi3", lifespan="off", log_config=None))
        thread = threading.Thread(target=server.run, args=[[listener]])
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(setattr, server, "should_exit", True)
        while not server.started and thread.is_alive():
            time.sleep(0.01)
        return self.enterContext(httpx.Client(base_url=f"http://127.0.0.1:{listener.getsockname()[1]}", transport=keelwright.httpx.Transport("billing")))

    def check_handed_on(self, get: Callable[[], object]) -> None:
        def decline(_: object) -> None:
            get()
            raise Decline("no")

        self.assertRaisesRegex(AbortedError, "applied: no$", self.kw.run, decline)
        self.assertEqual(notes(), ["log"])
        get()  # with no transaction
        self.assertEqual(notes(), ["log", "log", "pool", "task", "thread"])

    def test_under_uvicorn_what_middleware_in_front_hands_on_does_not_survive_an_abort(self) -> None:
        async def front(http: Any, receive: Any, send: Any) -> None:
            await hand_writes_on()
            await keelwright.asgi.Middleware(Response(), self.billing)(http, receive, send)

        client = self.serve_asgi(front)
        self.check_handed_on(lambda: client.get("/"))

    def test_under_any_server_what_starlettes_middleware_in_front_hands_on_does_not_survive_an_abort(self) -> None:
        async def front(request: Any, call_next: Any) -> Any:
            await hand_writes_on()
            return await call_next(request)

        app = Starlette()
        app.add_middleware(keelwright.asgi.Middleware, kw=self.billing)
        app.add_middleware(BaseHTTPMiddleware, dispatch=front)  # the last is outermost

        async def server(*request: Any) -> None:
            await asyncio.create_task(app(*request), context=contextvars.Context())

        async def get() -> None:
            async with httpx.AsyncClient(transport=keelwright.httpx.AsyncTransport("billing", httpx.ASGITransport(app=server))) as client:
                await client.get("http://billing/")

        self.check_handed_on(lambda: asyncio.run(get()))

    def test_middleware_in_front_is_not_in_the_last_transaction_on_its_connection(self) -> None:
        async def routes(http: Any, receive: Any, send: Any) -> None:
            while (await receive()).get("more_body"):  # the server pauses for a long body, and resumes in this context
                pass
            await Response()(http, receive, send)

        async def front(http: Any, receive: Any, send: Any) -> None:
            if http["method"] == "GET":
                await asyncio.to_thread(write, "quota")
            await keelwright.asgi.Middleware(routes, self.billing)(http, receive, send)

        client = self.serve_asgi(front)
        for size in range(1, 9):  # only some leave it reading as the request ends
            self.kw.run(lambda _: client.post("/", content=bytes(size * 70_000)))
            self.assertEqual((client.get("/").status_code, notes()), (200, ["quota"] * size))

    def test_no_thread_waits_for_another_to_get_its_turn(self) -> None:
        """Under load a turn is long in coming, so whatever waits for one serves a few dozen requests a second."""
        link, threads = self.kw._link(10), self.enterContext(ThreadPoolExecutor())
        with link._write_lock:  # as a writer has it, who is waiting for the interpreter's lock
            replies = threads.submit(link.request, {"op": "hello", "version": 1}).result(10)
        self.assertTrue(replies.get(timeout=10))

        self.billing.serve({"billing": lambda _: "handled"})
        with mock.patch("threading.Thread.start", side_effect=RuntimeError("this waits for the new thread's turn")):
            self.assertEqual(self.kw.exec({"billing": ""}, timeout=3).values["billing"], b"handled")

    def test_settings_for_each_caller_do_not_use_up_the_connections(self) -> None:
        before = len(os.listdir("/dev/fd"))
        for caller in range(100):
            self.kw.run(lambda _: connect(URL, options=f"-c app.caller={caller}").close())
        self.assertLess(len(os.listdir("/dev/fd")) - before, 80)

    def test_a_joined_reply_says_how_long_it_is(self) -> None:
        """In HTTP/1.0, which has no chunks, one that was cut would otherwise look whole."""

        async def app(http: Any, _receive: object, send: Any) -> None:
            await send({"type": "http.response.start", "status": 204 if http["method"] == "DELETE" else 200})
            await send({"type": "http.response.body", "body": b"an invoice" if http["method"] == "GET" else b""})

        async def call() -> None:
            base = httpx.ASGITransport(app=keelwright.asgi.Middleware(app, self.billing))  # type: ignore[arg-type]
            async with httpx.AsyncClient(transport=keelwright.httpx.AsyncTransport("billing", base)) as client:
                self.assertEqual((await client.get("http://billing/")).headers.get("content-length"), "10")
                self.assertEqual((await client.get("http://billing/")).headers.get("keelwright-length"), "10")
                for method, length in ("POST", "0"), ("HEAD", None), ("DELETE", None):
                    self.assertEqual((await client.request(method, "http://billing/")).headers.get("content-length"), length, method)

        self.kw.run(lambda _: asyncio.run(call()))
