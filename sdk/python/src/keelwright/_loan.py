"""A connection of the application's own pool, which the agent has borrowed for a transaction.

The loan outlasts the handler, since the agent prepares the work on it. So it has a thread or a task of its own, which takes the
connection and gives it back. The thread that reads runs the agent's SQL, without ever waiting for it: to hand each exchange to another thread
costs a wait for the interpreter's lock, which is long under load. See journal/python-boundary.md.
"""

import _thread
import asyncio
import contextvars
import os
import queue
import select
import socket
import threading
from collections.abc import Callable, Generator
from contextlib import AbstractAsyncContextManager, AsyncExitStack, suppress
from functools import partial
from typing import Any, TypeAlias

import psycopg
from psycopg.pq import ExecStatus, TransactionStatus
from psycopg.waiting import Wait

from ._either import blocking, settled
from ._errors import describe
from ._link import Link, logger
from ._ordinary import as_library
from ._wire import Message

LOST = "08006"  # the SQLSTATE for a connection that has failed
STATES = {TransactionStatus.IDLE: "I", TransactionStatus.INTRANS: "T", TransactionStatus.INERROR: "E"}

_tasks: set[asyncio.Task[None]] = set()  # a loop keeps only weak references to its tasks

Checkout: TypeAlias = Callable[[], AbstractAsyncContextManager[Any]]
"""Takes a connection of psycopg's from a pool, and gives it back even if it has been closed."""

_Exchange: TypeAlias = Generator[Wait, Any, tuple[psycopg.Error | None, list[str]]]


class Loan:
    """It is called, in the thread that reads, with each of the agent's events, and with None if the agent is lost."""

    conn: Any = None
    autocommit = False  # as the pool had it

    def __init__(self, link: Link, number: int, checkout: Checkout, loop: asyncio.AbstractEventLoop | None) -> None:
        """The loop is the one that the pool's connections belong to, unless they block."""
        self._link, self.number, self._checkout, self.loop = link, number, checkout, loop
        self.over = self._broken = self._started = self._notified = self._asked_pid = False
        self._events: queue.SimpleQueue[Message] | asyncio.Queue[Message] = asyncio.Queue() if loop else queue.SimpleQueue()
        self._twin: int | None = None  # another descriptor of the connection's socket, since libpq may close its own at any time
        self._twin_lock = threading.Lock()

    def __call__(self, event: Message | None) -> None:
        event = event or {"event": "return", "broken": True}
        self._asked_pid = event.get("askPid", False)
        if event["event"] == "sql" and self.conn:
            return self._advance(run_sql(self.conn, event["text"]))
        if event["event"] == "return":
            self.over = True
            if event.get("broken"):
                self._break()
        try:
            if self.loop:
                self.loop.call_soon_threadsafe(self._deliver, event, context=contextvars.Context())
            else:
                self._deliver(event)
        except RuntimeError as error:  # the loop has closed, or there are too many threads
            self._abandon(error)

    def _deliver(self, event: Message) -> None:
        self._events.put_nowait(event)
        if self._started:
            return
        self._started = True
        if self.loop:
            task = asyncio.create_task(self._serve_outside())
            _tasks.add(task)
            task.add_done_callback(_tasks.discard)
        else:
            _thread.start_new_thread(blocking, (self._serve_outside(),))  # Thread.start would have the reader wait for the new thread's turn

    def _break(self) -> None:
        """Has the server roll the work back, and wakes whoever is waiting for it."""
        with self._twin_lock:
            self._broken = True
            if self._twin is not None:
                with suppress(OSError), socket.socket(fileno=os.dup(self._twin)) as twin:
                    twin.shutdown(socket.SHUT_RDWR)

    def _abandon(self, error: BaseException) -> None:
        self._break()
        self.over = True
        self._link.loans.pop(self.number, None)
        self._link.send({"op": "ran", "loan": self.number, "error": {"cause": LOST, "reason": describe(error)}})

    async def _serve_outside(self) -> None:
        with as_library():  # or the pool's connection would refuse the agent
            await self._serve()

    async def _serve(self) -> None:
        try:
            async with self._checkout() as conn, AsyncExitStack() as stack:
                if self.over:  # the agent has stopped waiting. To close a connection that it never used would starve a busy pool further.
                    return
                stack.push_async_callback(self._restore, conn, conn.autocommit, conn.prepare_threshold)
                self._twin, self.autocommit = os.dup(conn.fileno()), conn.autocommit
                await _set_autocommit(conn, True)  # so that only the agent begins and ends transactions
                conn.prepare_threshold = None  # psycopg would not see the rollbacks after which it must forget what it has prepared
                conn.add_notice_handler(self._on_notice)
                stack.callback(conn.remove_notice_handler, self._on_notice)
                self.conn = conn
                while (event := await settled(self._events.get()))["event"] == "sql":  # only the first comes here
                    if not self.over:
                        self.ran(*await settled(conn.wait(run_sql(self.conn, event["text"]))))
        except BaseException as error:
            if not self.over:
                self._abandon(error)
            elif isinstance(error, Exception) and self.conn:
                logger.warning("a connection could not be given back to its pool: %s", error)
            if not isinstance(error, Exception):
                raise
        finally:
            self._link.loans.pop(self.number, None)

    async def _restore(self, conn: Any, autocommit: bool, prepare_threshold: int | None) -> None:
        """Leaves the connection as the pool had it, or else closed. Only the agent knows when its own settings are gone."""
        if not self.over or conn.pgconn.transaction_status != TransactionStatus.IDLE:
            self._break()
        with self._twin_lock:
            if self._twin is not None:
                os.close(self._twin)
            self._twin = None
        if self._broken:
            await settled(conn.lock.acquire())  # a statement in progress fails first
            conn.pgconn.finish()
            conn.lock.release()
        else:
            conn.prepare_threshold = prepare_threshold
            await _set_autocommit(conn, autocommit)

    def _on_notice(self, notice: psycopg.errors.Diagnostic) -> None:
        """The agent has the server report a NOTIFY when it must know of one."""
        self._notified |= notice.source_function == "Async_Notify"

    def _advance(self, exchange: _Exchange) -> None:
        """Takes an exchange as far as it goes without waiting."""
        try:
            with self._twin_lock:  # so that the connection is not freed meanwhile
                if not self._broken and self._twin is not None:
                    events = select.POLLIN | (select.POLLOUT if next(exchange) == Wait.RW else 0)
                    self._link.when_ready(self._twin, events, partial(self._advance, exchange))
        except StopIteration as done:
            self.ran(*done.value)
        except Exception as error:  # it is not the server's, so nobody knows what that has done
            self._abandon(error)

    def ran(self, error: Exception | None, strings: list[str] | None = None) -> bool:
        """Tells the agent what the server made of a statement, and returns whether that was a success. An error of the driver's own is none of its business."""
        state = None if self.over else STATES.get(self.conn.pgconn.transaction_status)
        cause = getattr(error, "sqlstate", None) or (None if state else LOST)
        failure = cause and {"cause": cause, "reason": describe(error) if error else "the connection was lost"}
        notified, self._notified = self._notified, False
        pid = {"pid": self.conn.pgconn.backend_pid} if state and self._asked_pid else {}
        self._link.send({"op": "ran", "loan": self.number, "state": state, "strings": strings, "error": failure, "notified": notified, **pid})
        return state == "T" and not failure


async def _set_autocommit(conn: Any, value: bool) -> None:
    if isinstance(conn, psycopg.AsyncConnection):
        await conn.set_autocommit(value)
    else:
        conn.autocommit = value


def run_sql(conn: Any, statements: str) -> _Exchange:
    """Runs the agent's SQL, or the library's.

    It uses libpq itself, since the application may have cursors and loaders of its own.
    """
    pgconn, encoding = conn.pgconn, conn.info.encoding
    pgconn.send_query(statements.encode(encoding))
    while pgconn.flush():
        yield Wait.RW
        pgconn.consume_input()
    error, values = None, list[str]()
    while True:
        while pgconn.is_busy():
            yield Wait.R
            pgconn.consume_input()
        if (result := pgconn.get_result()) is None:
            return error, values
        if result.status == ExecStatus.FATAL_ERROR:
            error = psycopg.errors.error_from_result(result, encoding)
            if not error.sqlstate:
                raise error
        cells = (result.get_value(row, column) for row in range(result.ntuples) for column in range(result.nfields))
        values += (bytes(cell or b"").decode(encoding, "replace") for cell in cells)
