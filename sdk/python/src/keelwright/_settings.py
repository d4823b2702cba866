"""Finds the settings of the application's own connections, so that those through the agent have the same."""

import os
import re
import sys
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

_OF_PSYCOPG = ("autocommit", "row_factory", "cursor_factory", "context", "prepare_threshold")
_VARIABLES = ("PGHOST", "PGUSER", "PGDATABASE", "PGSERVICE")


@dataclass
class Settings:
    session: str  # the connection parameter "options", for the agent
    client: dict[str, Any]  # psycopg's own options


class Source:
    """A connection string with its options, or a pool. It is probed once, on a new connection, since a pool may have none to spare."""

    def __init__(self, link: Link, conninfo: str, options: dict[str, Any], pool: Any = None) -> None:
        if not (database := link.hello.get("database")):
            raise UsageError("the Keelwright agent has no database: start it with --service and --postgres")
        self._link, self._probe, self._options, self._pool = link, database["probe"], options, pool
        self._conninfo = make_conninfo(conninfo, **{name: value for name, value in options.items() if name not in _OF_PSYCOPG})
        self._key = pool or self._conninfo

    def settings(self) -> Settings:
        if known := self._known():
            return known
        with (self._pool.connection_class if self._pool else psycopg.Connection).connect(self._conninfo, **self._client()) as conn:
            names: set[str] = set()
            if self._pool and self._pool._configure:
                with _naming(conn, names):
                    self._pool._configure(conn)
            return self._keep(conn, psycopg.Cursor(conn, row_factory=tuple_row).execute(self._query(names)).fetchall())

    async def settings_async(self) -> Settings:
        if known := self._known():
            return known
        async with await (self._pool.connection_class if self._pool else psycopg.AsyncConnection).connect(self._conninfo, **self._client()) as conn:
            names: set[str] = set()
            if self._pool and self._pool._configure:
                with _naming(conn, names):
                    await self._pool._configure(conn)
            return self._keep(conn, await (await psycopg.AsyncCursor(conn, row_factory=tuple_row).execute(self._query(names))).fetchall())

    def _query(self, names: set[str]) -> Any:
        return self._probe.replace("{names}", " ".join(names))

    def _client(self) -> dict[str, Any]:
        return {name: value for name, value in self._options.items() if name in _OF_PSYCOPG}

    def _known(self) -> Settings | None:
        if not self._key and not any(name in os.environ for name in _VARIABLES):
            return Settings("", self._options)  # it names no database, and has the agent's settings
        known: Settings | None = self._link.settings.get(self._key)
        return known if self._pool or not known else Settings(known.session, self._options)

    def _keep(self, conn: psycopg.BaseConnection[Any], rows: list[tuple[Any, ...]]) -> Settings:
        session = f"{conn.info.options} {rows[0][0]}"
        if conn.isolation_level:
            session += " -c default_transaction_isolation=" + conn.isolation_level.name.replace("_", "\\ ")
        client = {name: getattr(conn, name) for name in ("autocommit", "row_factory", "cursor_factory")}
        if len(self._link.settings) >= MAX_KNOWN:
            self._link.settings.clear()
        self._link.settings[self._key] = settings = Settings(session, client | {"context": conn.adapters})
        return settings


@contextmanager
def _naming(conn: psycopg.BaseConnection[Any], names: set[str]) -> Iterator[None]:
    """Adds each dotted name that passes over a connection. PostgreSQL cannot list made-up settings, and any may be one."""
    if sys.platform != "linux":  # psycopg has no trace there
        yield
        return
    with open(os.memfd_create("keelwright"), "w+b") as trace:  # a container may have nowhere to write a file
        conn.pgconn.trace(trace.fileno())
        try:
            yield
        finally:
            conn.pgconn.untrace()
        trace.seek(0)
        names.update(name.decode() for name in re.findall(rb"\b[A-Za-z_]\w*(?:\.\w+)+", trace.read().replace(b'"', b"")))
