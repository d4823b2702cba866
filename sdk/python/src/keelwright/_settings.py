"""Finds the settings of the application's own connections, so that those through the agent have the same."""

import asyncio
import math
import os
import re
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import psycopg
from psycopg.conninfo import make_conninfo
from psycopg.rows import tuple_row

from ._errors import UsageError
from ._link import Link

MAX_KNOWN = 256
FRESH_SECONDS = 1.0  # ALTER ROLE and the like change what a new connection has
SHARED_SECONDS = 2.0  # a probe that has taken longer may never end, so another may start
MAX_WAIT_SECONDS = 10.0  # for the probes of others
POLL_SECONDS = 0.005  # to poll suits threads and event loops alike

_OF_PSYCOPG = ("autocommit", "row_factory", "cursor_factory", "context", "prepare_threshold")
_VARIABLES = ("PGHOST", "PGHOSTADDR", "PGPORT", "PGUSER", "PGDATABASE", "PGSERVICE")

_STATEMENT = re.compile(r"\t(?:Query|Parse)\t(.*?)(?=\n[-\d:. ]*\t?[FB]\t|\Z)", re.S)  # in libpq's trace
_COMPUTES_NAME = re.compile(r"set_config(?!\s*\(\s*('[\w.]+'|\$\d+)(::\w+)?\s*,)|\bexecute\b", re.I)
_CALLS_ROUTINE = re.compile(r"\b(?!set_config\b)\w+\s*\(", re.I)


@dataclass
class Settings:
    session: str  # the connection parameter "options", for the agent
    client: dict[str, Any]  # psycopg's own options


class _Probes:
    """The latest answer for one pool. Its borrowers take turns to probe, or a burst of them would fill the server's connections."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._settings: Settings | None = None
        self._asked = self._found = -math.inf  # when the probe that gave them began and ended
        self._running = -math.inf  # when the one in progress began

    def next_step(self, arrived: float) -> Settings | float | None:
        """Returns the settings, or a turn to probe, or None if the caller must wait and ask again."""
        with self._lock:
            now = time.monotonic()
            if now - self._found > FRESH_SECONDS and now - self._running > SHARED_SECONDS:
                self._running = now
                return now
            if now - self._found <= 2 * FRESH_SECONDS:
                return self._settings
        if now - arrived > MAX_WAIT_SECONDS:
            raise psycopg.OperationalError("Keelwright could not find this pool's settings, since its new connections get no answer")
        return None

    @contextmanager
    def taking(self, turn: float) -> Iterator[None]:
        try:
            yield
        finally:
            with self._lock:
                if self._running == turn:
                    self._running = -math.inf

    def keep(self, turn: float, settings: Settings) -> Settings:
        with self._lock:
            if turn >= self._asked:
                self._settings, self._asked, self._found = settings, turn, time.monotonic()
        return settings


class Source:
    """A connection string with its options, or a pool. It is probed on a new connection, since a pool may have none to spare."""

    def __init__(self, link: Link, conninfo: str, options: dict[str, Any], pool: Any = None) -> None:
        if not (database := link.hello.get("database")):
            raise UsageError("the Keelwright agent has no database: start it with --service and --postgres")
        self._probe, self._options, self._pool = database["probe"], options, pool
        self._conninfo = make_conninfo(conninfo, **{name: value for name, value in options.items() if name not in _OF_PSYCOPG})
        if pool and pool not in link.settings and len(link.settings) >= MAX_KNOWN:
            link.settings.clear()
        self._probes: _Probes = link.settings.setdefault(pool, _Probes()) if pool else _Probes()  # with no pool, each connection is a new one
        self._arrived = time.monotonic()

    def settings(self) -> Settings:
        while (step := self._next_step()) is None:
            time.sleep(POLL_SECONDS)
        if isinstance(step, Settings):
            return step
        with self._probes.taking(step), _SetUp(self._pool, psycopg.Connection) as set_up:
            with set_up.watched.connect(self._conninfo, **self._client()) as conn:
                if self._pool and self._pool._configure:
                    self._pool._configure(conn)
                found = psycopg.Cursor(conn, row_factory=tuple_row).execute(set_up.finish(conn, self._probe))
                return self._probes.keep(step, self._read(conn, set_up, found.fetchall()))

    async def settings_async(self) -> Settings:
        while (step := self._next_step()) is None:
            await asyncio.sleep(POLL_SECONDS)
        if isinstance(step, Settings):
            return step
        with self._probes.taking(step), _SetUp(self._pool, psycopg.AsyncConnection) as set_up:
            async with await set_up.watched.connect(self._conninfo, **self._client()) as conn:
                if self._pool and self._pool._configure:
                    await self._pool._configure(conn)
                found = await psycopg.AsyncCursor(conn, row_factory=tuple_row).execute(set_up.finish(conn, self._probe))
                return self._probes.keep(step, self._read(conn, set_up, await found.fetchall()))

    def _client(self) -> dict[str, Any]:
        return {name: value for name, value in self._options.items() if name in _OF_PSYCOPG}

    def _next_step(self) -> Settings | float | None:
        if not self._pool and not self._conninfo and not any(name in os.environ for name in _VARIABLES):
            return Settings("", self._options)  # it names no database, and has the agent's settings
        return self._probes.next_step(self._arrived)

    def _read(self, conn: psycopg.BaseConnection[Any], set_up: "_SetUp", rows: list[tuple[Any, ...]]) -> Settings:
        set_up.check(rows[0][0])
        session = f"{conn.info.options} {rows[0][0]}"
        if conn.isolation_level:
            session += " -c default_transaction_isolation=" + conn.isolation_level.name.replace("_", "\\ ")
        client = {name: getattr(conn, name) for name in ("autocommit", "read_only", "row_factory", "cursor_factory")}
        return Settings(session, client | {"context": conn.adapters})


class _SetUp:
    """What a pool says on a new connection. PostgreSQL cannot list made-up settings, and any dotted name there may be one."""

    def __init__(self, pool: Any, plain: type[Any]) -> None:
        for name in ("connection", "getconn", "_connect"):
            if pool and not getattr(getattr(pool, name, None), "__module__", "psycopg_pool").startswith("psycopg_pool"):
                raise _unseen(f"this pool has its own {name}(), which a Keelwright transaction goes round")
        self._said, self._spoke = "", False
        # psycopg has a trace only on Linux. A container may have nowhere to write a file.
        self._trace = trace = open(os.memfd_create("keelwright"), "w+b") if sys.platform == "linux" else None
        set_up, base = self, pool.connection_class if pool else plain

        class Watched(base):  # type: ignore[misc, valid-type]
            def __init__(self, pgconn: Any, *args: Any, **options: Any) -> None:
                if trace:
                    pgconn.trace(trace.fileno())
                super().__init__(pgconn, *args, **options)

            def _start_query(self) -> Any:
                set_up._spoke = True
                return super()._start_query()

        self.watched: Any = Watched

    def __enter__(self) -> "_SetUp":
        return self

    def __exit__(self, *_: object) -> None:
        if self._trace:
            self._trace.close()

    def finish(self, conn: psycopg.BaseConnection[Any], probe: str) -> Any:
        """Returns the probe, with the names that were said."""
        if self._trace:
            conn.pgconn.untrace()
            self._trace.seek(0)
            self._said = self._trace.read().decode(errors="replace").replace('"', "")
        elif self._spoke:
            raise _unseen("this pool runs statements on a new connection, and only on Linux can Keelwright see them")
        return probe.replace("{names}", " ".join(set(re.findall(r"\b[^\W\d]\w*(?:\.\w+)+", self._said))))

    def check(self, found: str) -> None:
        statements = ";".join(_STATEMENT.findall(self._said))
        if _COMPUTES_NAME.search(statements) or "keelwright.sets_computed=" in found and _CALLS_ROUTINE.search(statements):
            raise _unseen("this pool's set-up may make a setting whose name it computes")


def _unseen(why: str) -> UsageError:
    return UsageError(f"{why}, so a setting could be missing inside the transaction: give the pool its settings in the connection parameter options")
