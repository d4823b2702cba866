"""Finds the settings of the application's own connections, so that those through the agent have the same."""

import os
import re
import sys
import time
from dataclasses import dataclass, field
from typing import Any

import psycopg
from psycopg.conninfo import make_conninfo
from psycopg.rows import tuple_row

from ._errors import UsageError
from ._link import Link

MAX_KNOWN = 256
FRESH_SECONDS = 1.0  # ALTER ROLE and the like change what a new connection has

_OF_PSYCOPG = ("autocommit", "row_factory", "cursor_factory", "context", "prepare_threshold")
_VARIABLES = ("PGHOST", "PGHOSTADDR", "PGPORT", "PGUSER", "PGDATABASE", "PGSERVICE")

_STATEMENT = re.compile(r"\t(?:Query|Parse)\t(.*?)(?=\n[-\d:. ]*\t?[FB]\t|\Z)", re.S)  # in libpq's trace
_COMPUTES_NAME = re.compile(r"set_config(?!\s*\(\s*('[\w.]+'|\$\d+)(::\w+)?\s*,)|\bexecute\b", re.I)
_CALLS_ROUTINE = re.compile(r"\b(?!set_config\b)\w+\s*\(", re.I)


@dataclass
class Settings:
    session: str  # the connection parameter "options", for the agent
    client: dict[str, Any]  # psycopg's own options
    found: float = field(default_factory=time.monotonic)
    renewing: bool = False


class Source:
    """A connection string with its options, or a pool. It is probed on a new connection, since a pool may have none to spare."""

    def __init__(self, link: Link, conninfo: str, options: dict[str, Any], pool: Any = None) -> None:
        if not (database := link.hello.get("database")):
            raise UsageError("the Keelwright agent has no database: start it with --service and --postgres")
        self._link, self._probe, self._options, self._pool = link, database["probe"], options, pool
        self._conninfo = make_conninfo(conninfo, **{name: value for name, value in options.items() if name not in _OF_PSYCOPG})

    def settings(self) -> Settings:
        if known := self._known():
            return known
        with _SetUp(self._pool, psycopg.Connection) as set_up, set_up.watched.connect(self._conninfo, **self._client()) as conn:
            if self._pool and self._pool._configure:
                self._pool._configure(conn)
            return self._keep(conn, set_up, psycopg.Cursor(conn, row_factory=tuple_row).execute(set_up.finish(conn, self._probe)).fetchall())

    async def settings_async(self) -> Settings:
        if known := self._known():
            return known
        with _SetUp(self._pool, psycopg.AsyncConnection) as set_up:
            async with await set_up.watched.connect(self._conninfo, **self._client()) as conn:
                if self._pool and self._pool._configure:
                    await self._pool._configure(conn)
                found = await psycopg.AsyncCursor(conn, row_factory=tuple_row).execute(set_up.finish(conn, self._probe))
                return self._keep(conn, set_up, await found.fetchall())

    def _client(self) -> dict[str, Any]:
        return {name: value for name, value in self._options.items() if name in _OF_PSYCOPG}

    def _known(self) -> Settings | None:
        if not self._pool and not self._conninfo and not any(name in os.environ for name in _VARIABLES):
            return Settings("", self._options)  # it names no database, and has the agent's settings
        known: Settings | None = self._link.settings.get(self._pool)  # with no pool, each connection is a new one
        if not known or (age := time.monotonic() - known.found) > 2 * FRESH_SECONDS:
            return None
        if age > FRESH_SECONDS and not known.renewing:  # one caller probes, and the others need not
            known.renewing = True
            return None
        return known

    def _keep(self, conn: psycopg.BaseConnection[Any], set_up: "_SetUp", rows: list[tuple[Any, ...]]) -> Settings:
        set_up.check(rows[0][0])
        session = f"{conn.info.options} {rows[0][0]}"
        if conn.isolation_level:
            session += " -c default_transaction_isolation=" + conn.isolation_level.name.replace("_", "\\ ")
        client = {name: getattr(conn, name) for name in ("autocommit", "read_only", "row_factory", "cursor_factory")}
        if len(self._link.settings) >= MAX_KNOWN:
            self._link.settings.clear()
        settings = Settings(session, client | {"context": conn.adapters})
        if self._pool:
            self._link.settings[self._pool] = settings
        return settings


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
