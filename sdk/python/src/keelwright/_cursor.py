"""A guest's cursors. Each is a real cursor of the borrowed connection, whose methods that reach the server first get their turn."""

import copy
import functools
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping
from functools import partial
from typing import TYPE_CHECKING, Any, NoReturn

import psycopg
from psycopg import sql
from psycopg.pq import TransactionStatus

from ._either import settled
from ._errors import UsageError, describe

if TYPE_CHECKING:
    from ._guest import Guest


def cursor_for(guest: "Guest", name: str, row_factory: Any, options: dict[str, Any]) -> Any:
    if name:
        cursor = _derived(_Named, guest.server_cursor_factory)(guest.real, name=name, row_factory=row_factory, **options)
    else:
        cursor = _derived(_Unnamed, guest.cursor_factory)(guest.real, row_factory=row_factory)
    cursor.connection = guest
    return cursor


@functools.cache
def _derived(ours: type, pools: type) -> Any:
    """Puts our methods just in front of psycopg's, so that a subclass of the application's cannot send a statement that the agent has not seen."""
    own = next(kind for kind in pools.__mro__ if kind.__module__.partition(".")[0] == "psycopg")
    ours = type(ours.__name__, (_AsyncRows if issubclass(own, psycopg.AsyncCursor) else _BlockingRows, ours, own), {})
    return ours if pools is own else type(pools.__name__, (pools, ours), {})


def _values(params: Any) -> Iterable[Any]:
    return params.values() if isinstance(params, Mapping) else params or ()


class _Unnamed:
    connection: Any = None  # the guest
    _tag: str | None = None  # of a command that the agent carried out

    def _psycopg(self, method: str, *args: Any, **options: Any) -> Any:
        return partial(getattr(super(), method), *args, **options)

    def execute(self, query: Any, params: Any = None, **options: Any) -> Any:
        return self.connection.do(self._statement(self._text(query), [params], self._psycopg("execute", query, params, **options), self))

    def executemany(self, query: Any, params_seq: Any, **options: Any) -> Any:
        return self.connection.do(self._batch(query, params_seq, options))

    async def _batch(self, query: Any, rows: Any, options: dict[str, Any]) -> None:
        """Takes all of the rows first, since a generator could make statements of its own, and a statement may be run twice."""
        sets, raised = [], None
        try:
            for row in rows:
                sets.append(row if type(rows) in (list, tuple) else self._copied(row))
        except Exception as error:  # psycopg would have sent the earlier rows by now
            raised = error
        if sets or not raised:
            await self._statement(self._text(query), sets, self._psycopg("executemany", query, sets, **options), None)
        if raised:
            raise raised

    def _copied(self, row: Any) -> Any:
        """Psycopg encodes a row before it asks for the next, so a generator may reuse the row, or anything in it."""
        try:
            views = {id(value): bytes(value) for value in _values(row) if isinstance(value, memoryview)}  # which deepcopy refuses
            return copy.deepcopy(row, views)
        except Exception as error:
            refusal = UsageError(f"in a Keelwright transaction executemany copies each row of an iterator, and could not ({describe(error)}): give it a list")
            raise self.connection._scope.fail(refusal) from error

    def _text(self, query: Any) -> str:
        if isinstance(query, sql.Composable):
            return query.as_string(self.connection)
        return query.decode(self.connection.info.encoding) if isinstance(query, bytes) else query

    async def _statement(self, text: str, sets: list[Any], run: Any, result: Any) -> Any:
        cursor: Any = self
        if cursor.closed:
            raise psycopg.InterfaceError("the cursor is closed")
        strings = None
        if "set_config" in text.lower():  # the agent looks in them for the names of settings
            strings = [value for params in sets for value in _values(params) if isinstance(value, str)]
        self._tag, stands = None, False
        try:
            self._tag = await self.connection.statement(text, run, strings)
            stands = not self._tag
        finally:
            if not stands:  # what it holds is an earlier statement's, or has been undone
                cursor._reset()
        return result

    @property
    def statusmessage(self) -> str | None:
        return self._tag or super().statusmessage  # type: ignore[misc]

    def copy(self, *_args: Any, **_options: Any) -> NoReturn:
        raise psycopg.NotSupportedError("COPY cannot be used in a Keelwright transaction: use executemany, or a query")


class _Named(_Unnamed):
    """A cursor that the server keeps."""

    name: str
    withhold: bool
    closed: bool

    def _text(self, query: Any) -> str:
        return f"DECLARE {sql.Identifier(self.name).as_string(self.connection)} CURSOR {'WITH HOLD ' * self.withhold}FOR {super()._text(query)}"

    def _command(self, verb: str, method: str, *args: Any, **options: Any) -> Any:
        results, call = [], self._psycopg(method, *args, **options)

        async def run() -> None:
            results.append(await settled(call()))

        async def command() -> Any:
            await self.connection.statement(f"{verb} {sql.Identifier(self.name).as_string(self.connection)}", run, begins=False)
            return results[-1]

        return self.connection.do(command())

    def fetchone(self) -> Any:
        return self._command("FETCH", "fetchone")

    def fetchmany(self, size: int = 0) -> Any:
        return self._command("FETCH", "fetchmany", size)

    def fetchall(self) -> Any:
        return self._command("FETCH", "fetchall")

    def scroll(self, value: int, mode: str = "relative") -> Any:
        return self._command("MOVE", "scroll", value, mode)

    def close(self) -> Any:
        if not self.closed and not self.connection.closed and self.connection.status == TransactionStatus.INTRANS:
            return self._command("CLOSE", "close")
        self._close()  # type: ignore[attr-defined]  # the server has closed it, or soon will
        return self.connection.do(settled(None))


class _BlockingRows:
    def stream(self: Any, query: Any, params: Any = None, *, binary: bool | None = None, size: int = 1) -> Iterator[Any]:
        """Reads the whole result first, since the turn cannot wait for the application."""
        yield from self.execute(query, params, binary=binary)

    def __iter__(self: Any) -> Iterator[Any]:
        while rows := self.fetchmany(getattr(self, "itersize", 1)):
            yield from rows


class _AsyncRows:
    async def stream(self: Any, query: Any, params: Any = None, *, binary: bool | None = None, size: int = 1) -> AsyncIterator[Any]:
        async for row in await self.execute(query, params, binary=binary):
            yield row

    async def __aiter__(self: Any) -> AsyncIterator[Any]:
        while rows := await self.fetchmany(getattr(self, "itersize", 1)):
            for row in rows:
                yield row
