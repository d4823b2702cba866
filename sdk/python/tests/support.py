"""What the tests share. They run in verify/e2e/testbed, which has the agents of vessel and billing on one database."""

import os
import signal
import socket
import struct
import threading
import time
import unittest
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, make_server
from wsgiref.types import WSGIApplication

import httpx
import psycopg
import psycopg_pool
import uvicorn

import keelwright
import keelwright.aio
import keelwright.httpx
import keelwright.psycopg
import keelwright.wsgi
from keelwright import AbortedError, Decline, Handle

URL = os.environ["DATABASE_URL"]
VESSEL, BILLING = os.environ["KEELWRIGHT_AGENT"], os.environ["BILLING_AGENT"]
INSERT = "INSERT INTO notes VALUES (%s)"
COUNT = "SELECT count(*) FROM notes"


def execute(statement: Any, *values: object) -> list[Any]:
    """Runs a statement on a connection that Keelwright knows nothing of."""
    with psycopg.connect(URL, autocommit=True) as conn:
        cursor = conn.execute(statement, values or None)
        return cursor.fetchall() if cursor.description else []


def notes() -> list[str]:
    return [note for (note,) in execute("SELECT note FROM notes ORDER BY note")]


def joining(tx: Handle) -> dict[str, Any]:
    """Returns the arguments by which a request of httpx joins."""
    return {"extensions": {"keelwright": tx}}


class Process:
    """Stands for an application's process, with its Keelwright, its pool and its Database."""

    def __init__(self, test: unittest.TestCase, agent: str = VESSEL, url: str = URL, kind: Any = psycopg_pool.ConnectionPool, **options: Any) -> None:
        self.pool = test.enterContext(kind(url, **{"min_size": 1, "max_size": 8, **options}))
        self.kw = test.enterContext(keelwright.Keelwright(agent))
        self.db = keelwright.psycopg.Database(self.kw, self.pool)

    def write(self, tx: Handle, note: str) -> None:
        with self.db.connection(tx) as conn:
            conn.execute(INSERT, [note])

    def write_plainly(self, note: str) -> None:
        with self.pool.connection() as conn:
            conn.execute(INSERT, [note])

    def open(self, tx: Handle, autocommit: bool = False) -> psycopg.Connection[Any]:
        """Returns a connection that no block commits or closes."""
        conn = self.db.connection(tx).__enter__()
        conn.autocommit = autocommit
        return conn


class AsyncProcess:
    def __init__(self, kw: keelwright.aio.Keelwright, pool: Any) -> None:
        self.kw, self.pool, self.db = kw, pool, keelwright.psycopg.AsyncDatabase(kw, pool)

    async def write(self, tx: Handle, note: str) -> None:
        async with self.db.connection(tx) as conn:
            await conn.execute(INSERT, [note])


@asynccontextmanager
async def async_process(agent: str = VESSEL, **options: Any) -> AsyncIterator[AsyncProcess]:
    pool = psycopg_pool.AsyncConnectionPool(URL, min_size=1, max_size=8, open=False, **options)
    async with pool, keelwright.aio.Keelwright(agent) as kw:
        yield AsyncProcess(kw, pool)


@contextmanager
def agent_paused(seconds: float) -> Iterator[None]:
    """Stops the process of the testbed's agent until the block ends, or for so many seconds."""
    with socket.socket(socket.AF_UNIX) as probe:
        probe.connect(VESSEL)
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


class Quiet(WSGIRequestHandler):
    def log_message(self, *_: object) -> None:
        pass


class Case(unittest.TestCase):
    def setUp(self) -> None:
        execute("CREATE TABLE IF NOT EXISTS notes (note text); DELETE FROM notes")
        self.enterContext(keelwright.outside())  # for the test's own statements and calls, and not those of its threads
        self.vessel, self.billing = Process(self), Process(self, BILLING)
        self.kw = self.vessel.kw

    def await_agent(self) -> None:
        """Waits until an agent that was paused can commit again, so that the next test finds it so."""
        for _ in range(300):
            with suppress(keelwright.KeelwrightError):
                self.kw.run(lambda tx: self.vessel.write(tx, "resumed"), read_your_writes=True)
                return
            time.sleep(0.1)

    def abort(self, code: Callable[[keelwright.Transaction], object], kw: keelwright.Keelwright | None = None) -> None:
        """Runs code that succeeds, and then declines."""

        def decline(tx: keelwright.Transaction) -> None:
            code(tx)
            raise Decline("no")

        self.assertRaisesRegex(AbortedError, "applied: no$", (kw or self.kw).run, decline)

    def check_joined(self, code: Callable[[keelwright.Transaction], object], want: list[str], kw: keelwright.Keelwright | None = None) -> None:
        """Shows that some code is inside the transaction: it leaves nothing after an abort, and its notes after a commit."""
        self.abort(code, kw)
        self.assertEqual(notes(), [])
        (kw or self.kw).run(code, read_your_writes=True)
        self.assertEqual(notes(), want)

    def check_aborts(self, code: Callable[[keelwright.Transaction], object], why: str, kw: keelwright.Keelwright | None = None) -> None:
        before = notes()
        with self.assertRaisesRegex(AbortedError, why):
            (kw or self.kw).run(code, read_your_writes=True)
        self.assertEqual(notes(), before)

    def client(self, port: int) -> httpx.Client:
        return self.enterContext(httpx.Client(base_url=f"http://127.0.0.1:{port}", transport=keelwright.httpx.Transport("billing")))

    def serve_wsgi(self, app: WSGIApplication, bare: bool = False) -> httpx.Client:
        """Uses the standard library's server, which does not keep the path as it was sent."""
        if not bare:
            app = keelwright.wsgi.Middleware(app, self.billing.kw)
        server = self.enterContext(make_server("127.0.0.1", 0, app, handler_class=Quiet))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        return self.client(server.server_port)

    def serve_asgi(self, app: Any, lifespan: Any = "off") -> httpx.Client:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        server = uvicorn.Server(uvicorn.Config(app, interface="asgi3", lifespan=lifespan, log_config=None, log_level="critical"))
        thread = threading.Thread(target=server.run, args=[[listener]])
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(setattr, server, "should_exit", True)
        while not server.started and thread.is_alive():
            time.sleep(0.01)
        return self.client(listener.getsockname()[1])
