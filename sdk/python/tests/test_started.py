"""A handler is whole only if the work that it has started has finished."""

import asyncio
import threading
import unittest
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import anyio
from support import Case, async_process, notes

import keelwright.aio
from keelwright import AbortedError, EndedError, Transaction


class Started(Case):
    def test_a_task_that_is_not_waited_for_aborts_the_transaction(self) -> None:
        async def main() -> None:
            async def credit(tx: keelwright.aio.Transaction) -> None:
                await answered.wait()
                await app.write(tx, "credit")

            async def transfer(tx: keelwright.aio.Transaction) -> None:
                await app.write(tx, "debit")
                tasks.append(asyncio.create_task(credit(tx)))

            answered, tasks = asyncio.Event(), list[asyncio.Task[None]]()
            async with async_process() as app:
                with self.assertRaisesRegex(AbortedError, "credit.*wait for it"):
                    await app.kw.run(transfer, read_your_writes=True)
                answered.set()
                with self.assertRaises(EndedError):
                    await tasks[0]

        asyncio.run(main())
        self.assertEqual(notes(), [])

    def test_a_callback_that_runs_after_its_function_gets_an_error_and_writes_nothing(self) -> None:
        """The commit cannot wait for a callback that has yet to run, and that is a limit (limit-7)."""

        async def main() -> None:
            async def transfer(tx: keelwright.aio.Transaction) -> None:
                await app.write(tx, "debit")
                quote.add_done_callback(lambda _: tasks.append(asyncio.create_task(app.write(tx, "credit"))))

            quote, tasks = asyncio.Future[None](), list[asyncio.Task[None]]()
            async with async_process() as app:
                await app.kw.run(transfer, read_your_writes=True)
                quote.set_result(None)
                await asyncio.sleep(0)
                with self.assertRaises(EndedError):
                    await tasks[0]

        asyncio.run(main())
        self.assertEqual(notes(), ["debit"])

    def test_a_task_that_is_awaited_or_cancelled_or_outside_aborts_nothing(self) -> None:
        async def main() -> None:
            async def endless() -> AsyncIterator[None]:
                while True:
                    yield

            async def function(tx: keelwright.aio.Transaction) -> None:
                await asyncio.create_task(app.write(tx, "awaited"))
                await asyncio.to_thread(id, tx)
                await anext(endless())  # the loop closes this in a task of its own
                await asyncio.sleep(0)
                asyncio.create_task(asyncio.sleep(60)).cancel()
                with keelwright.outside():
                    tasks.append(asyncio.create_task(asyncio.sleep(60)))

            tasks: list[asyncio.Task[None]] = []
            async with async_process() as app:
                await app.kw.run(function, read_your_writes=True)

        asyncio.run(main())
        self.assertEqual(notes(), ["awaited"])

    @unittest.skipUnless(hasattr(asyncio, "eager_task_factory"), "this Python has no eager tasks")
    def test_tasks_start_as_they_did_on_a_loop_with_eager_tasks(self) -> None:
        async def order_of_starts() -> list[str]:
            async def note(what: str) -> None:
                order.append(what)

            order: list[str] = []
            async with anyio.create_task_group() as group:
                group.start_soon(note, "anyio's")
                task = asyncio.create_task(note("asyncio's"))
                order.append("caller")
            await task
            return order

        async def forget_a_task(_tx: keelwright.aio.Transaction) -> None:
            tasks.append(asyncio.create_task(asyncio.sleep(60)))

        async def main() -> None:
            asyncio.get_running_loop().set_task_factory(vars(asyncio)["eager_task_factory"])
            before = await order_of_starts()
            async with async_process() as app:
                with self.assertRaisesRegex(AbortedError, "wait for it"):
                    await app.kw.run(forget_a_task)
            self.assertEqual(await order_of_starts(), before)

        tasks: list[asyncio.Task[None]] = []
        asyncio.run(main())

    def test_a_thread_or_an_executors_job_that_is_not_waited_for_aborts_the_transaction(self) -> None:
        def transfer(start: Callable[[Callable[[], None]], object], tx: Transaction) -> None:
            def credit() -> None:
                answered.wait()
                with suppress(EndedError):
                    self.vessel.write(tx, "credit")

            self.vessel.write(tx, "debit")
            start(credit)

        threads, answered = self.enterContext(ThreadPoolExecutor()), threading.Event()
        self.addCleanup(answered.set)
        for start in (
            threads.submit,
            lambda work: threading.Timer(0, work).start(),
            lambda work: threading.Thread(target=work).start(),
            lambda work: threading.Thread(target=lambda _tariffs: work(), args=[[[n] for n in range(30_000)]]).start(),
        ):
            with self.subTest(start):
                self.check_aborts(partial(transfer, start), "wait for it")

    def test_a_worker_that_starts_on_first_use_and_has_no_handle_aborts_nothing(self) -> None:
        def function(tx: Transaction) -> None:
            threading.Thread(target=ended.wait).start()
            threads.submit(self.vessel.write, tx, "a").result()

        threads, ended = self.enterContext(ThreadPoolExecutor()), threading.Event()
        self.addCleanup(ended.set)
        self.kw.run(function, read_your_writes=True)
        self.assertEqual(notes(), ["a"])
