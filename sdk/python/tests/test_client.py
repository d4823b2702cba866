"""What the conformance suite cannot see of a client: Python's own ways of losing a transaction's work, and bad input."""

import asyncio
import subprocess
import sys
import threading
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any
from unittest import mock

import psycopg
from support import Case, agent_paused, async_process, execute, notes

import keelwright
import keelwright.aio
from keelwright import AbortedError, Key, Part, Transaction


def idle(result: Callable[[Part], Any]) -> keelwright.Handler:
    """Returns a handler that makes no statement."""

    def handler(part: Part) -> Any:
        part.may_do_nothing()
        return result(part)

    return handler


class Client(Case):
    def test_a_task_that_is_cancelled_leaves_nothing(self) -> None:
        async def main() -> None:
            written = asyncio.Event()

            async def function(tx: keelwright.aio.Transaction) -> None:
                await app.write(tx, "a")
                written.set()
                await asyncio.sleep(60)

            async with async_process() as app:
                task = asyncio.create_task(app.kw.run(function))
                await written.wait()
                task.cancel()
                with self.assertRaises(asyncio.CancelledError):
                    await task
                await app.kw.run(lambda tx: app.write(tx, "b"), read_your_writes=True)

        asyncio.run(main())
        self.assertEqual(notes(), ["b"])

    def test_a_step_that_is_cancelled_aborts_even_if_that_is_ignored(self) -> None:
        def handler(part: Part) -> None:
            self.billing.write(part, "a")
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
        self.billing.kw.serve({"billing": handler})
        with self.assertRaisesRegex(AbortedError, "interrupted"):
            asyncio.run(main())
        self.assertEqual(notes(), [])

    def test_a_function_whose_work_has_not_run_aborts_the_transaction(self) -> None:
        async def generator(tx: Transaction) -> AsyncIterator[None]:
            self.vessel.write(tx, "a")
            yield

        async def main() -> None:
            async def forgets_to_await(tx: keelwright.aio.Transaction) -> object:
                return app.write(tx, "a")

            async with async_process() as app:
                await app.kw.run(forgets_to_await)

        runs: list[Callable[[], object]] = [lambda: self.kw.run(generator), lambda: asyncio.run(main())]
        for run in runs:
            with self.subTest(), self.assertRaisesRegex(AbortedError, "a coroutine or a generator"):
                run()

    def test_a_function_that_returns_a_future_aborts_the_transaction(self) -> None:
        async def main() -> None:
            async def forgets_to_await(tx: keelwright.aio.Transaction) -> object:
                return asyncio.gather(app.write(tx, "a"), return_exceptions=True)

            async with async_process() as app:
                with self.assertRaisesRegex(AbortedError, "returned a future"):
                    await app.kw.run(forgets_to_await)
                await app.kw.run(lambda tx: asyncio.gather(app.write(tx, "a")), read_your_writes=True)  # a control, since run awaits this one

        asyncio.run(main())
        self.assertEqual(notes(), ["a"])

    def test_a_forked_worker_has_its_own_connections(self) -> None:
        program = """if True:
            import keelwright, keelwright.psycopg, os, psycopg_pool
            kw = keelwright.Keelwright()
            pool = psycopg_pool.ConnectionPool(os.environ["DATABASE_URL"], open=False)
            db = keelwright.psycopg.Database(kw, pool)
            kw.exec({"billing": "before"}, read_your_writes=True)
            name = "parent" if (child := os.fork()) else "child"

            def function(tx):
                with db.connection(tx) as conn:
                    conn.execute("INSERT INTO notes VALUES (%s)", [name])
                tx.set_result("n", f"{name}{i}")

            with pool:
                for i in range(20):
                    assert kw.run(function, read_your_writes=True).values["n"].decode() == f"{name}{i}"
            if child:
                os.waitpid(child, 0)  # a failure shows in the notes
        """
        self.billing.kw.serve({"billing": lambda part: self.billing.write(part, part.payload.decode())})
        subprocess.run([sys.executable, "-B", "-c", program], check=True)
        self.assertEqual(notes(), ["before"] + 20 * ["child"] + 20 * ["parent"])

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
        self.billing.kw.serve({"billing": lambda part: self.billing.write(part, part.payload.decode())})
        answered = subprocess.run([sys.executable, "-B", "-c", program], check=False).returncode == 0
        self.assertEqual({"answered": answered, "applied": notes()}, {"answered": True, "applied": ["invoice"]})

    def test_an_abort_has_what_the_function_raised_as_its_cause(self) -> None:
        for raised in KeyError(), ValueError("\ud800"), ValueError("x" * (7 << 20)):
            with self.assertRaises(AbortedError) as caught:
                self.kw.run(mock.Mock(side_effect=raised))
            self.assertIs(caught.exception.__cause__, raised)

    def test_the_trace_function_is_asked_for_each_step(self) -> None:
        first, second = (f"00-{'1' * 32}-{span * 16}-01" for span in "12")
        parents = iter([first, second])
        traced = self.enterContext(keelwright.Keelwright(trace=lambda: {"traceparent": next(parents), "baggage": "ignored"}))
        self.kw.serve({"vessel": idle(lambda part: part.trace["traceparent"])})
        self.assertEqual(traced.run(lambda tx: tx.step("vessel", "")).values["vessel"].decode(), second)

    def test_bad_input_gets_a_clear_error_and_the_connection_survives_it(self) -> None:
        async def forgotten(_: object) -> None:
            pass

        kw: Any = self.kw
        kw.serve({"vessel": idle(lambda part: {} if part.payload else "fine")})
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

    def test_a_step_that_fails_ends_the_try_even_if_the_function_ignores_the_error(self) -> None:
        def book(tx: Transaction) -> None:
            self.vessel.write(tx, "booking")
            with suppress(Exception):
                tx.step("billing", {"amount": 3600})  # type: ignore[arg-type]

        self.check_aborts(book, "must be bytes or str")

    def test_no_thread_waits_for_another_to_get_its_turn(self) -> None:
        """Under load a turn is long in coming, so whatever waits for one serves a few dozen requests a second."""
        link, threads = self.kw._link(10), self.enterContext(ThreadPoolExecutor())
        with link._write_lock:  # as a writer has it, who is waiting for the interpreter's lock
            replies = threads.submit(link.request, self.kw._hello()).result(10)
        self.assertTrue(replies.get(timeout=10))

        self.billing.pool.wait()
        self.billing.kw.serve({"billing": idle(lambda _: "handled")})
        with mock.patch("threading.Thread.start", side_effect=RuntimeError("this waits for the new thread's turn")):
            self.assertEqual(self.kw.exec({"billing": ""}, timeout=3).values["billing"], b"handled")

    def test_a_busy_interpreter_still_votes(self) -> None:
        """Each exchange with the agent waits for the interpreter's lock, which threads that compute give up only every 5 ms."""
        done = threading.Event()

        def compute() -> None:
            while not done.is_set():
                sum(range(1000))

        self.billing.kw.serve({"billing": lambda part: self.billing.write(part, "a")})
        threads = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(done.set)
        threads.submit(compute)
        for _ in range(3):
            self.kw.run(lambda tx: tx.step("billing", ""), read_your_writes=True)
        self.assertEqual(notes(), 3 * ["a"])

    def test_an_event_loop_that_is_blocked_at_the_vote_commits_nothing_and_keeps_no_lock(self) -> None:
        async def main() -> None:
            def block() -> None:
                freed.append(execute("SET lock_timeout = 5000; LOCK notes"))

            async def function(tx: keelwright.aio.Transaction) -> None:
                if freed:
                    raise keelwright.Decline("the first try has failed")
                await app.write(tx, "a")
                with keelwright.outside():
                    asyncio.get_running_loop().call_soon(block)  # which waits until the work has lost its lock

            async with async_process() as app:
                with self.assertRaises(AbortedError):
                    await app.kw.run(function)

        freed: list[object] = []
        asyncio.run(main())
        self.assertEqual((len(freed), notes()), (1, []))

    def test_a_fingerprint_tells_a_retry_from_another_request(self) -> None:
        def book(customer: str) -> keelwright.Result:
            return self.kw.run(lambda tx: self.vessel.write(tx, customer), key=Key("vessel", order, customer), read_your_writes=True)

        order = str(time.time())
        self.assertEqual([book("ann").repeated, book("ann").repeated], [False, True])
        with self.assertRaises(keelwright.UnknownOutcomeError) as raised:
            book("bob")
        self.assertTrue(raised.exception.key_reused)
        self.assertEqual(notes(), ["ann"])


class PausedAgent(Case):
    def setUp(self) -> None:
        super().setUp()
        self.addCleanup(self.await_agent)

    def test_a_request_ends_soon_after_its_timeout(self) -> None:
        self.kw.services()
        with agent_paused(9):
            began = time.monotonic()
            self.assertRaises(keelwright.KeelwrightError, self.kw.commit, {"vessel": ""}, timeout=0.2)
            self.assertLess(time.monotonic() - began, 7)

    def test_the_event_loop_runs(self) -> None:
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

    def test_a_query_ends_soon_and_its_connection_is_closed(self) -> None:
        def function(tx: Transaction) -> None:
            conn = self.vessel.open(tx, autocommit=True)
            real.append(conn.pgconn)
            with agent_paused(9):
                conn.execute("SELECT 1")

        real: list[Any] = []
        began = time.monotonic()
        self.assertRaises(keelwright.KeelwrightError, self.kw.run, function)
        self.assertLess(time.monotonic() - began, 8)
        self.await_agent()
        self.assertEqual(real[0].status, psycopg.pq.ConnStatus.BAD)
