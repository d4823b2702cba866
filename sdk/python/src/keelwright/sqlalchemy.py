"""Brings the statements of a SQLAlchemy 2 engine, with the psycopg driver, into Keelwright transactions."""

import copy
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from typing import TYPE_CHECKING, Any
from weakref import WeakKeyDictionary

from sqlalchemy import Engine, NullPool, Pool, QueuePool, event, inspect
from sqlalchemy.orm import Session

from . import _connecting
from ._agent import Agent
from ._database import UNLIMITED, BaseDatabase
from ._either import blocking, entered, settled
from ._errors import UsageError
from ._guard import NO_HANDLE, note_taken, taken
from ._guest import Guest, open_guest
from ._ordinary import within
from ._scope import Handle, Scope, current, refuse_in_transaction

if TYPE_CHECKING:  # it needs greenlet, which an application with threads may not have
    from sqlalchemy.ext.asyncio import AsyncEngine

__all__ = ["AsyncDatabase", "Database"]

_USAGE = "db.engine(tx)"

_infos: dict[object, dict[Any, Any]] = {}  # what the application has noted about each connection that is on loan


class Database(BaseDatabase):
    """The service's database. Make one, before the process serves. Each open transaction takes one of the engine's connections."""

    def __init__(self, kw: Agent, engine: Engine) -> None:
        self._engine = _checked(engine, is_async=False)
        super().__init__(kw, partial(_checkout, engine), _size_of(engine.pool), is_async=False)
        _watch(kw, engine)

    def engine(self, tx: Handle) -> Engine:
        """Returns the engine, in the handle's transaction if it has one, as in Session(db.engine(tx))."""
        if not (scope := self._scope_of(tx, _USAGE)):
            return _with_pool(self._engine, _HandlersPool(self._engine.pool, tx))
        return _connecting_by(self._engine, scope, lambda: blocking(open_guest(scope, is_async=False)))


class AsyncDatabase(BaseDatabase):
    """Is the same for an AsyncEngine."""

    def __init__(self, kw: Agent, engine: "AsyncEngine") -> None:
        _checked(getattr(engine, "sync_engine", None), is_async=True)
        self._engine = engine
        super().__init__(kw, partial(_checkout, engine), _size_of(engine.pool), is_async=True)
        _watch(kw, engine.sync_engine)

    def engine(self, tx: Handle) -> "AsyncEngine":
        if not (scope := self._scope_of(tx, _USAGE)):
            return type(self._engine)(_with_pool(self._engine.sync_engine, _HandlersPool(self._engine.pool, tx)))
        connect = partial(self._engine.dialect.loaded_dbapi.connect, async_creator_fn=partial(open_guest, scope, is_async=True))
        return type(self._engine)(_connecting_by(self._engine.sync_engine, scope, connect))


def _watch(kw: Agent, engine: Engine) -> None:
    """Notes which connections are out of an engine's pool. A pool that dispose makes has the same listeners."""
    event.listen(engine, "checkout", _NoteTaken(kw))
    event.listen(engine, "reset", lambda conn, _record, _state: taken.pop(engine.dialect.get_driver_connection(conn), None), insert=True)
    if isinstance(engine.pool, NullPool):
        _connecting.watch(engine)


class _NoteTaken:
    def __init__(self, kw: Agent) -> None:
        self._kw = kw

    def __call__(self, _conn: object, record: Any, _proxy: object) -> None:
        note_taken(self._kw, record.driver_connection)


class _HandlersPool:
    """The engine's pool, for a handler with no ticket. Its connections work in any thread, as they would with one."""

    def __init__(self, pool: Pool, tx: Handle) -> None:
        self._pool, self._handler = pool, tx._ordinary

    def __getattr__(self, name: str) -> Any:
        return getattr(self._pool, name)

    def connect(self) -> Any:
        with within(self._handler):  # for the pool's listeners
            conn = self._pool.connect()
        taken[conn.driver_connection] = self._handler
        return conn


def _with_pool(engine: Engine, pool: Any) -> Engine:
    """The copy shares the engine's dialect, options, compiled statements and listeners, but not those of its pool."""
    copied = copy.copy(engine)
    copied.pool = pool
    return copied


def _connecting_by(engine: Engine, scope: Scope, connect: Callable[[], Any]) -> Engine:
    """The real connection left the pool before the handler ran, so the pool's listeners could not see who it was for.
    They are given each guest too, in its caller's context. The agent refuses what they may not do there, such as to change the session."""
    guests = NullPool(connect, dialect=engine.dialect)
    event.listen(guests, "connect", lambda conn, record: record.info.update(_infos.get(engine.dialect.get_driver_connection(conn).real, {})))
    if isinstance(engine.pool, NullPool):  # which connects for each caller
        event.listen(guests, "connect", partial(_check_connecting, engine, scope))
        for listener in engine.pool.dispatch.connect:
            if not _is_sqlalchemys(listener) and listener is not _connecting.note_chosen:
                event.listen(guests, "connect", listener)
    if checkouts := [listener for listener in engine.pool.dispatch.checkout if not isinstance(listener, _NoteTaken)]:
        for name, listeners in ("checkout", checkouts), ("checkin", list(engine.pool.dispatch.checkin)):
            for listener in listeners:
                event.listen(guests, name, listener)
    return _with_pool(engine, guests)


def _check_connecting(engine: Engine, scope: Scope, _conn: object, record: Any) -> None:
    try:
        _connecting.check(engine, record)
    except UsageError as error:
        scope.fail(error)
        raise


def _is_sqlalchemys(code: object) -> bool:
    module = getattr(code, "__module__", "")
    return module.startswith("sqlalchemy.") and not module.startswith("sqlalchemy.event.")  # which wraps a listener that has named=True


def _checked(engine: Any, is_async: bool) -> Engine:
    # An engine from execution_options has no pool of its own, so a copy of it could not be given one.
    if type(engine) is not Engine or engine.dialect.driver != "psycopg" or engine.dialect.is_async != is_async:
        raise TypeError(f"this needs what {'create_async_engine' if is_async else 'create_engine'} returned, for a URL that begins with postgresql+psycopg://")
    if not all(_is_sqlalchemys(getattr(engine.pool, method)) for method in ("connect", "_do_get")):
        raise TypeError(
            "the engine's pool has its own way to connect, which may depend on its caller, and a transaction's connection is taken before its handler runs: "
            "use a plain pool, and choose a tenant with SET LOCAL"
        )
    if isinstance(engine.pool, NullPool) and getattr(engine.pool._creator, "__module__", "") != "sqlalchemy.engine.create":
        raise TypeError(f"the engine's NullPool has a creator, which may depend on its caller, and {_connecting.REMEDY}")
    return engine


@event.listens_for(Engine, "before_cursor_execute")
def _refuse_unless_joined(conn: Any, *_: object) -> None:
    """Covers the engines of other drivers than psycopg, whose own connections refuse."""
    if not isinstance(conn.connection.driver_connection, Guest):
        refuse_in_transaction(*NO_HANDLE)


_written_in: WeakKeyDictionary[Any, Scope] = WeakKeyDictionary()  # for each joined session, and for the state of each object that one has flushed


@event.listens_for(Session, "after_begin")
def _note_session(session: Session, _transaction: object, conn: Any) -> None:
    if isinstance(guest := conn.connection.driver_connection, Guest):
        for written in session, *map(inspect, session.dirty):
            _written_in[written] = guest._scope


@event.listens_for(Session, "after_flush")
def _note_flushed(session: Session, _context: object) -> None:
    if scope := _written_in.get(session):
        for flushed in *session.new, *session.dirty:
            _written_in[inspect(flushed)] = scope


@event.listens_for(Session, "before_attach")
def _refuse_lost(_session: Session, added: Any) -> None:
    """SQLAlchemy saw its own commit succeed, and never hears of an abort. It would take the object for stored, and send nothing."""
    state = inspect(added)
    if state.key and (scope := _written_in.get(state)) and scope.lost:
        error = UsageError(
            f"this {type(added).__name__} was saved by a try that may not have committed, and SQLAlchemy would not save it again: "
            "make it or load it inside the function of run, which may be called more than once"
        )
        raise (current.get() or scope).fail(error)
    if state.key and state.modified and (scope := current.get()):  # a rollback drops its changes, even if they were never flushed
        _written_in[state] = scope


@asynccontextmanager
async def _checkout(engine: Any) -> AsyncIterator[Any]:
    async with AsyncExitStack() as stack:
        conn = await entered(stack, engine.connect())
        driver = getattr(conn, "sync_connection", conn).connection.driver_connection
        _infos[driver] = conn.info
        try:
            yield driver
        finally:
            del _infos[driver]
            if driver.closed:
                await settled(conn.invalidate())


def _size_of(pool: Pool) -> int:
    """Returns the most connections that a pool opens."""
    if not isinstance(pool, QueuePool) or pool._max_overflow < 0:
        return UNLIMITED
    return pool.size() + pool._max_overflow
