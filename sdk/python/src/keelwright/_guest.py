"""What the application takes for a connection of its own. All of a transaction's share the one that is on loan.

Each statement asks the agent for its turn, and then runs on a real cursor of that connection. Only the agent begins and ends
transactions there, so whatever psycopg does by reading the connection's status is done here by the status that the agent gives.
"""

import asyncio
import itertools
import threading
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from types import SimpleNamespace
from typing import Any, NoReturn

import psycopg
from psycopg import sql
from psycopg.pq import TransactionStatus

from ._cursor import cursor_for
from ._either import blocking, blocking_context, entered, settled
from ._errors import EndedError, UsageError, error_of
from ._loan import LOST, STATES, Loan
from ._ordinary import as_library
from ._scope import Scope
from ._wire import Message

_STATUSES = {state: status for status, state in STATES.items()}
_numbers = itertools.count(1)


async def open_guest(scope: Scope, is_async: bool) -> Any:
    """Returns a new connection in a scope."""
    if not scope.loan:
        request = {"op": "borrow", "scope": scope.token}
        with scope.asking():
            messages = scope.link.request_async(request) if is_async else scope.link.request(request)
            reply = await settled(messages.get())
        scope.loan = _checked(scope, reply, None)["loan"]
    loan = scope.link.loans.get(scope.loan)
    if not isinstance(loan, Loan) or loan.over:
        raise scope.fail(EndedError("the Keelwright transaction's work at this service has ended"))
    if is_async and loan.loop is not asyncio.get_running_loop():
        raise scope.fail(UsageError("an asynchronous pool can be used only on the event loop that serves the request, or that called serve or run"))
    return (AsyncGuest if is_async else BlockingGuest)(scope, loan)


def _checked(scope: Scope, reply: Message | None, raised: Exception | None) -> Message:
    """Raises a reply's error. The driver's own exception has more details, so that is used if the two agree."""
    if reply is None:
        raise scope.fail(EndedError("the Keelwright agent was lost"))
    if not (error := reply.get("error")):
        return reply
    if error.get("kind") != "database":
        raise scope.fail(error_of(reply))
    if raised and getattr(raised, "sqlstate", None) == error.get("cause"):
        raise raised
    try:
        kind = psycopg.errors.lookup(error.get("cause", LOST))
    except KeyError:
        kind = psycopg.DatabaseError
    raise kind(error.get("message"))


class _Mode:
    """A setting of psycopg's that cannot be changed in a transaction."""

    def __set_name__(self, _owner: type, name: str) -> None:
        self._name = name

    def __get__(self, guest: "Guest", _owner: type) -> Any:
        return guest._modes[self._name]

    def __set__(self, guest: "Guest", value: Any) -> None:
        if guest.status != TransactionStatus.IDLE:
            raise psycopg.ProgrammingError(f"can't change {self._name!r} now: connection in transaction status {guest.status.name}")
        guest._modes[self._name] = value


class _Info(psycopg.ConnectionInfo):
    def __init__(self, guest: "Guest") -> None:
        super().__init__(guest.pgconn)
        self._guest = guest

    @property
    def transaction_status(self) -> TransactionStatus:
        return self._guest.status


class Guest:
    """Takes the place of psycopg's own methods. Each returns a result in a BlockingGuest, and a coroutine in an AsyncGuest."""

    autocommit, isolation_level, read_only, deferrable = _Mode(), _Mode(), _Mode(), _Mode()
    prepare_threshold = prepared_max = None
    do: Callable[[Coroutine[Any, Any, Any]], Any]
    manage: Callable[[Any], Any]

    def __init__(self, scope: Scope, loan: Loan) -> None:  # psycopg's own would take the real connection's notices away from it
        self._scope, self._loan, self._number = scope, loan, next(_numbers)
        self._one_at_a_time = asyncio.Lock() if loan.loop else threading.Lock()
        self._closed = False
        self._quiet = False  # a COMMIT needs no reply
        self._blocks = 0  # of transaction()
        self._notice_handlers: list[Any] = []
        self._notify_handlers: list[Any] = []  # the server sends none within a transaction
        self.status = TransactionStatus.IDLE
        self.real = real = loan.conn
        self._modes = {"autocommit": loan.autocommit, "isolation_level": real.isolation_level, "read_only": real.read_only, "deferrable": real.deferrable}
        self.row_factory, self.cursor_factory, self.server_cursor_factory = real.row_factory, real.cursor_factory, real.server_cursor_factory

    def __repr__(self) -> str:
        return f"<a connection in a Keelwright transaction [{'closed' if self.closed else self.status.name}]>"

    def __del__(self) -> None:
        """Spares psycopg's warning that the connection is still open."""

    @property
    def closed(self) -> bool:
        return self._closed or self._scope.ended

    @property
    def broken(self) -> bool:
        return self._loan.over and not self.closed

    @property
    def pgconn(self) -> Any:
        """The adapters read the encoding and the time zone from it."""
        self._check_open()
        return self.real.pgconn

    @property
    def adapters(self) -> Any:
        return self.real.adapters

    @property
    def info(self) -> psycopg.ConnectionInfo:
        return _Info(self)

    @property
    def lock(self) -> NoReturn:
        """Psycopg takes this before any use of the connection that has no method here."""
        raise psycopg.NotSupportedError(
            "in a Keelwright transaction a connection has no pipeline, notifications or two-phase commit of its own, and a cursor must come from its cursor()"
        )

    def _check_open(self) -> None:
        if self.closed:
            error = psycopg.OperationalError("the connection is closed, or its part in the Keelwright transaction has ended")
            raise self._scope.fail(error) if self._scope.ended else error

    def cancel(self) -> None:
        """Does nothing, since the real connection may be running another's statement. A statement ends with its transaction."""

    def cancel_safe(self, **_: object) -> Any:
        return self.do(settled(None))

    def set_autocommit(self, value: bool) -> Any:
        return self.do(self._set("autocommit", value))

    def set_isolation_level(self, value: psycopg.IsolationLevel | None) -> Any:
        return self.do(self._set("isolation_level", value))

    def set_read_only(self, value: bool | None) -> Any:
        return self.do(self._set("read_only", value))

    def set_deferrable(self, value: bool | None) -> Any:
        return self.do(self._set("deferrable", value))

    async def _set(self, mode: str, value: object) -> None:
        setattr(self, mode, value)

    def cursor(self, name: str = "", *, binary: bool = False, row_factory: Any = None, **options: Any) -> Any:
        self._check_open()
        cursor = cursor_for(self, name, row_factory or self.row_factory, options)
        if binary:
            cursor.format = psycopg.pq.Format.BINARY
        return cursor

    def commit(self) -> Any:
        return self.do(self._end("COMMIT"))

    def rollback(self) -> Any:
        return self.do(self._end("ROLLBACK"))

    async def _end(self, how: str) -> None:
        self._check_open()
        if self._blocks:
            raise psycopg.ProgrammingError(f"explicit {how.lower()}() is forbidden within a transaction() block")
        if self.status != TransactionStatus.IDLE:
            await self._command(how)

    def close(self) -> Any:
        return self.do(self._close())

    async def _close(self) -> None:
        """Rolls back in its turn, so that no later read sees what was left open."""
        try:
            if self.status != TransactionStatus.IDLE and not self.closed:
                if not self._scope.joined:  # a route is older code, which may mean this as a rollback
                    self._scope.fail(UsageError("a connection was closed with a database transaction open, which lost its changes: commit it or roll it back"))
                with suppress(psycopg.Error):  # the agent then still has it open, and fails the scope
                    await self._command("ROLLBACK")
        finally:
            self._closed = True

    def transaction(self, savepoint_name: str | None = None, force_rollback: bool = False) -> Any:
        return self.manage(self._transaction(savepoint_name, force_rollback))

    @asynccontextmanager
    async def _transaction(self, name: str | None, force_rollback: bool) -> AsyncIterator[Any]:
        outermost, depth = self.status == TransactionStatus.IDLE, self._blocks
        name = name or (None if outermost else f"_pg3_{depth + 1}")
        block = SimpleNamespace(connection=self, savepoint_name=name, force_rollback=force_rollback)
        savepoint = name and sql.Identifier(name).as_string(self.real)
        if outermost:
            await self._command(self._begin())
        if savepoint:
            await self._command(f"SAVEPOINT {savepoint}")
        self._blocks += 1

        async def leave(commit: bool) -> None:
            self._blocks -= 1
            if self._blocks != depth:
                raise self._scope.fail(psycopg.ProgrammingError("transaction() blocks ended out of order: give each task or thread a connection of its own"))
            if outermost:
                return await self._command("COMMIT" if commit else "ROLLBACK")
            if not commit:
                await self._command(f"ROLLBACK TO {savepoint}")
            await self._command(f"RELEASE {savepoint}")

        try:
            yield block
        except BaseException as raised:
            try:
                await leave(commit=False)
            except Exception as error:  # the block's own says more
                self._scope.fail(error)
            if not (isinstance(raised, psycopg.Rollback) and raised.transaction in (None, block)):
                raise
        else:
            await leave(commit=not block.force_rollback)

    def _begin(self) -> str:
        level = self.isolation_level and f" ISOLATION LEVEL {psycopg.IsolationLevel(self.isolation_level).name.replace('_', ' ')}"
        return f"BEGIN{level or ''}{' READ ONLY' if self.read_only else ''}"  # DEFERRABLE means nothing at READ COMMITTED

    async def _command(self, text: str) -> None:
        await self.statement(text, partial(self._execute, text), begins=False)

    def _execute(self, text: str) -> Any:
        return self.real.cursor().execute(text)

    async def statement(self, text: str, run: Callable[[], Any], strings: list[str] | None = None, begins: bool = True) -> str | None:
        """Calls run in the statement's turn. If the agent has carried the statement out itself, it returns the command's tag."""
        self._check_open()
        self._scope.check_caller()
        async with AsyncExitStack() as stack:
            await entered(stack, self._one_at_a_time)
            if begins and not self.autocommit and self.status == TransactionStatus.IDLE:
                await self._query(self._begin(), partial(self._execute, self._begin()), None)
            return await self._query(text, run, strings)

    async def _query(self, text: str, run: Callable[[], Any], strings: list[str] | None) -> str | None:
        scope, loan, raised = self._scope, self._loan, None
        if scope.interrupted:  # the agent may still be holding that request's turn
            raise psycopg.OperationalError("the Keelwright transaction has failed, since a step, a call or a statement was interrupted")
        request = {"op": "query", "scope": scope.token, "conn": self._number, "text": text, "strings": strings}
        known = "COMMIT" if self._quiet else None if scope.has_queried else "BEGIN"  # to succeed
        scope.has_queried, self._quiet = True, False
        with scope.asking():
            if text == known:
                scope.link.send(request, may_wait=text == "BEGIN")
                self.status = TransactionStatus.INTRANS if text == "BEGIN" else TransactionStatus.IDLE
                return text
            messages = scope.link.request_async(request) if loan.loop else scope.link.request(request)
            while (message := await settled(messages.get())) and "event" in message:
                if message["event"] == "run" and loan.ran(raised := await self._run(run)) and message.get("final"):
                    scope.link.forget(message["id"])
                    self._quiet = message.get("quiet", False)
                    break
        if message and "state" in message:
            self.status = _STATUSES[message["state"]]
        reply = _checked(scope, message, raised)
        if raised:
            raise raised
        return reply.get("text")

    async def _run(self, run: Callable[[], Any]) -> Exception | None:
        if self._loan.over:  # the connection may be somebody else's by now
            return psycopg.OperationalError("the Keelwright transaction's work at this service has ended")
        handlers = self._notice_handlers[:]
        try:
            for handler in handlers:
                self.real.add_notice_handler(handler)
            with as_library():  # or psycopg would refuse it, as it does any other use of a real connection
                await settled(run())
        except Exception as error:
            return error
        finally:
            for handler in handlers:
                self.real.remove_notice_handler(handler)
        return None


class BlockingGuest(Guest, psycopg.Connection[Any]):  # type: ignore[misc, override]
    do, manage = staticmethod(blocking), staticmethod(blocking_context)


class AsyncGuest(Guest, psycopg.AsyncConnection[Any]):  # type: ignore[misc, override]
    do = manage = staticmethod(lambda awaitable: awaitable)
