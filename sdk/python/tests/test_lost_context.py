"""Work that has lost its handler's context is refused by the lent pool and the transport, and so cannot outlast an abort."""

import asyncio
import contextvars
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any
from unittest import mock
from wsgiref.types import StartResponse, WSGIEnvironment

import psycopg
import psycopg_pool
from support import INSERT, URL, Process, async_process, joining, notes
from test_boundary import Routes, get

import keelwright
import keelwright.aio
import keelwright.wsgi
from keelwright import AbortedError, Handle, Transaction, UsageError

NOBODYS = "in no request"


class LostContext(Routes):
    def setUp(self) -> None:
        super().setUp()
        self.threads = self.enterContext(ThreadPoolExecutor(1))

    def test_a_plain_write_or_call_from_a_handlers_thread_is_refused(self) -> None:
        def escaping(escape: Callable[[], object]) -> Callable[[Transaction], None]:
            def function(tx: Transaction) -> None:
                self.vessel.write(tx, "joined")
                self.threads.submit(escape).result()

            return function

        client = self.serve_wsgi(self.wsgi(self.charge))
        with self.vessel.pool.connection() as earlier:  # as a dependency would take it
            earlier.autocommit = True
            for escape in lambda: self.vessel.write_plainly("escaped"), lambda: earlier.execute(INSERT, ["escaped"]), lambda: client.get("/"):
                with self.subTest(escape):
                    self.check_aborts(escaping(escape), NOBODYS)
        self.threads.submit(keelwright.outside()(self.vessel.write_plainly), "meant").result()
        self.assertEqual(notes(), ["meant"])

    def test_a_plain_write_from_an_executor_or_an_older_task_is_refused(self) -> None:
        async def main() -> None:
            async def worker() -> None:
                await asked.wait()
                async with app.pool.connection() as conn:
                    await conn.execute(INSERT, ["escaped"])

            async def by_executor(tx: keelwright.aio.Transaction) -> None:
                await app.write(tx, "joined")
                await asyncio.get_running_loop().run_in_executor(None, self.vessel.write_plainly, "escaped")

            async def by_worker(tx: keelwright.aio.Transaction) -> None:
                await app.write(tx, "joined")
                asked.set()
                await older

            async with async_process() as app:
                asked, older = asyncio.Event(), asyncio.create_task(worker())
                for function in by_executor, by_worker:
                    with self.subTest(function), self.assertRaisesRegex(AbortedError, NOBODYS):
                        await app.kw.run(function, read_your_writes=True)

        contextvars.Context().run(asyncio.run, main())
        self.assertEqual(notes(), [])

    def test_a_worker_that_an_ordinary_request_began_is_refused_once_that_has_ended(self) -> None:
        def work(tx: Handle) -> None:
            first.append((contextvars.copy_context(), tx))
            self.billing.write_plainly("ordinary")

        first: list[tuple[contextvars.Context, Handle]] = []
        for client in self.serve_wsgi(self.wsgi(work)), self.serve_asgi(self.ours(self.asgi(work))):
            first.clear()
            for _ in range(2):  # the server has finished with the first by the time that it answers the second
                client.get("/").raise_for_status()
            context, tx = first[0]
            self.assertRaisesRegex(UsageError, NOBODYS, context.run, self.billing.write_plainly, "escaped")
            self.assertRaisesRegex(UsageError, NOBODYS, context.run, self.billing.write, tx, "escaped")
        self.assertEqual(notes(), 4 * ["ordinary"])

    def test_a_worker_that_middleware_began_is_refused_while_the_joined_handler_runs(self) -> None:
        def providing(environ: WSGIEnvironment, start_response: StartResponse) -> Any:
            def work(tx: Handle) -> None:
                self.charge(tx)
                with suppress(UsageError):
                    worker.run(self.billing.write_plainly, "escaped")

            worker = contextvars.copy_context()
            return self.wsgi(work)(environ, start_response)

        self.check_aborts(get(self.serve_wsgi(providing)), "no handle")

    def test_a_requests_own_handle_and_context_are_refused_in_the_middle_of_its_run_which_then_aborts(self) -> None:
        def work(route: Handle) -> None:
            def function(slip: Callable[[], object], tx: Transaction) -> None:
                self.vessel.write(tx, "booking")
                with suppress(UsageError):
                    slip()

            request = contextvars.copy_context()
            for slip in (
                lambda: charges.get("/", **joining(route)),
                lambda: self.threads.submit(charges.get, "/", **joining(route)).result(),
                lambda: self.threads.submit(self.billing.write, route, "escaped").result(),
                lambda: request.run(self.billing.write_plainly, "escaped"),
                lambda: self.kw.run(id),
                keelwright.outside()(lambda: self.billing.write(route, "meant")),
            ):
                try:
                    self.kw.run(partial(function, slip), read_your_writes=True)
                    outcomes.append("committed")
                except AbortedError:
                    outcomes.append("aborted")
            charges.get("/", **joining(route))

        outcomes: list[str] = []
        charges = self.serve_wsgi(self.wsgi(self.charge))
        self.serve_wsgi(self.wsgi(work)).get("/").raise_for_status()
        self.assertEqual((outcomes, notes()), (5 * ["aborted"] + ["committed"], ["booking", "invoice", "meant"]))

    def test_a_request_that_is_repeated_after_a_refusal_does_not_pass_for_an_ordinary_one(self) -> None:
        def repeating(environ: WSGIEnvironment, start_response: StartResponse) -> Any:
            app(environ, mock.Mock())
            return app(environ, start_response)

        app = keelwright.wsgi.Middleware(self.wsgi(self.charge), self.billing.kw)
        response = self.serve_wsgi(repeating, bare=True).get("/", headers={"keelwright-ticket": "forged"})
        self.assertEqual((response.status_code, notes()), (403, []))

    def test_a_handler_that_is_the_first_to_import_psycopg_is_refused_too(self) -> None:
        program = f"""if True:
            import keelwright
            def function(tx):
                import psycopg
                psycopg.connect({URL!r}, autocommit=True).execute({INSERT!r}, ["escaped"])
            keelwright.Keelwright().run(function)
        """
        self.assertRegex(subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=False).stderr, "AbortedError.*no handle")
        self.assertEqual(notes(), [])

    def test_a_handle_works_in_any_thread_with_a_ticket_or_without(self) -> None:
        client = self.serve_wsgi(self.wsgi(lambda tx: self.threads.submit(self.charge, tx).result()))
        self.check_joined(get(client), ["invoice"])
        client.get("/").raise_for_status()
        self.assertEqual(notes(), 2 * ["invoice"])

    def test_an_ordinary_request_may_use_the_pool_until_its_body_is_closed(self) -> None:
        def app(_: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
            start_response("200 OK", [])
            yield b"so far"
            self.billing.write_plainly("streamed")

        self.assertEqual((self.serve_wsgi(app).get("/").text, notes()), ("so far", ["streamed"]))

    def test_a_pools_own_callbacks_are_not_refused(self) -> None:
        def note(what: str) -> Callable[[psycopg.Connection[Any]], None]:
            return lambda conn: conn.execute(INSERT, [what]).connection.commit()

        app = Process(self, kind=lambda *args, **options: psycopg_pool.ConnectionPool(*args, open=False, **options), max_size=1,
                      configure=note("configure"), reset=note("reset"))
        with app.pool.connection() as conn:
            conn.close()  # so that the pool opens another
        for _ in range(2):
            app.write_plainly("plain")
        self.assertEqual((notes().count("configure"), "reset" in notes()), (2, True))
