import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from contextvars import copy_context as _copy_context  # under its own name it would be wrapped
from inspect import CO_VARARGS
from types import CoroutineType, FrameType, MethodType
from typing import Any

from ._errors import CallError, EndedError, UsageError, describe, report
from ._link import Link
from ._types import TICKET_HEADER, Message


class Scope:
    """One run of the application's code inside a transaction: a try, a handler or a joined request.

    As a context manager it is the scope of the calling code. It then sends the end of a try or a handler.
    """

    def __init__(self, link: Link, begun: Message, joined: bool = False) -> None:
        self.link = link
        self.token: str = begun["scope"]
        self.client: str | None = begun.get("client")
        self.joined = joined
        self.fields: Message = {}  # of its end
        self._lock = threading.Lock()
        self._ended = False
        self._failure: str | None = None
        self._take_back: list[Callable[[], str | None]] = []

    def check_open(self) -> None:
        if self._ended:
            raise EndedError("this code has outlived its part in a Keelwright transaction: wait for it, or start it under outside()")

    def lend(self, take_back: Callable[[], str | None]) -> None:
        """Has a function called at the end. What it returns is a reason for which the scope must fail."""
        with self._lock:
            self.check_open()
            self._take_back.append(take_back)

    def ask(self, request: Message) -> Message:
        with self.asking():
            return self.link.ask(request)

    async def ask_async(self, request: Message) -> Message:
        with self.asking():
            return await self.link.ask_async(request)

    def fail(self, why: str) -> None:
        """Keeps the scope's work from committing, even if the application ignores the error."""
        self._failure = self._failure or why

    @contextmanager
    def asking(self) -> Iterator[None]:
        """The agent never hears of a malformed request, and carries out one whose caller is cancelled. Either fails the scope."""
        try:
            yield
        except CallError:
            raise
        except BaseException as error:
            self.fail(f"a step or a call failed, or was interrupted as by a timeout: {describe(error)}")
            raise

    def finish(self, raised: BaseException | None) -> Message:
        """Takes back what the scope has lent, and returns its end."""
        with self._lock:
            self._ended = True
        problems = [problem for take_back in self._take_back if (problem := take_back())]
        self._take_back.clear()
        if self._failure:
            problems.append(self._failure)
        if raised is None and problems:
            raised = UsageError(problems[0])
        return {"op": "end", "scope": self.token, **(self.fields if raised is None else {"error": report(raised)})}

    def __enter__(self) -> "Scope":
        self._outer = current.set(self)
        return self

    def __exit__(self, _type: object, raised: BaseException | None, _traceback: object) -> None:
        current.reset(self._outer)
        try:
            self.link.send(self.finish(raised))
        except UsageError as too_large:
            self.link.send(self.finish(too_large))


current: ContextVar[Scope | None] = ContextVar("keelwright_scope", default=None)
_outside: ContextVar[bool] = ContextVar("keelwright_outside", default=False)
_ticketed: ContextVar[bool] = ContextVar("keelwright_ticketed", default=False)
_missed: ContextVar[str] = ContextVar("keelwright_missed", default="")  # middleware that had the request before it was marked
_sending: ContextVar[tuple[int, Callable[[], object]]] = ContextVar("keelwright_sending", default=(0, object))  # a thread, and a weak reference
_marked_by: ContextVar[threading.Thread | None] = ContextVar("keelwright_marked_by", default=None)

_HARMLESS = ("keelwright.", "uvicorn.", "fastapi.applications")  # modules that only pass a request on

TICKET_KEY = "HTTP_KEELWRIGHT_TICKET"  # of a WSGI request
TICKETED_KEY = "keelwright.ticketed"  # of one whose ticket the middleware has taken


def acting_scope() -> Scope | None:
    """Returns the scope for a statement or a call. It raises if that belongs to a transaction, but would not be part of it."""
    if in_front():
        raise UsageError(
            "this request belongs to a Keelwright transaction, but this code is in front of the middleware, where no abort would undo it: "
            "put Keelwright's middleware outermost, or run this under outside()"
        )
    return current.get()


def in_front() -> bool:
    """Reports whether the calling code works for a request that has a ticket, but is in front of the middleware.

    All middleware is given its request as an argument. One that is being served outranks the mark, which a server may have kept from the last request.
    """
    if current.get() or _outside.get():
        return False
    marked, (thread, body) = _ticketed.get(), _sending.get()
    if thread == threading.get_ident():  # a mark that it made for that request lasts no longer than the response
        marked = body() is not None or marked and _marked_by.get() is not threading.current_thread()
    frame: FrameType | None = sys._getframe()
    while frame:
        arguments = _arguments(frame)
        for i, argument in enumerate(arguments):
            if ticketed := has_ticket(argument):
                return True
            # Middleware may hand on a copy with fewer headers. Only a request that is being served comes with a way to answer it.
            if ticketed is False and (any(map(callable, arguments[i + 1 : i + 2])) or frame.f_globals.get("__name__") == "daphne.server"):
                marked = False
        frame = frame.f_back
    return marked


def _arguments(frame: FrameType) -> list[Any]:
    """Returns the positional arguments of a call that may have two or more."""
    code = frame.f_code
    if code.co_argcount < 2 and not code.co_flags & CO_VARARGS:
        return []
    variables = frame.f_locals
    arguments = list(map(variables.get, code.co_varnames[: code.co_argcount]))
    if code.co_flags & CO_VARARGS and type(rest := variables.get(code.co_varnames[code.co_argcount + code.co_kwonlyargcount])) is tuple:
        arguments += rest or ()
    return arguments


def has_ticket(value: Any) -> bool | None:
    """Returns None for what is not a request. That may be any object, so none of its own code is run: even isinstance would load a lazy one."""
    if not issubclass(type(value), dict):
        return None
    if dict.__contains__(value, "REQUEST_METHOD"):
        if dict.__contains__(value, TICKET_KEY) or dict.__contains__(value, TICKETED_KEY):
            return True
        return False if dict.__contains__(value, "wsgi.input") else None  # some fields that were picked out of one show nothing
    if dict.__contains__(value, "asgi"):
        kind, headers = dict.get(value, "type"), dict.get(value, "headers")
        with suppress(AttributeError, TypeError, ValueError):  # it only looks like one
            if type(kind) is str and kind in ("http", "websocket") and not issubclass(type(headers), Iterator):  # which looking would use up
                return any(name.lower() == TICKET_HEADER.encode() for name, _ in headers) and kind == "http"  # type: ignore[union-attr]
    return None


def is_ticketed_call(frame: FrameType) -> bool:
    """Reports whether a frame is a call of an ASGI application, or of a method that is one, for a request that has a ticket."""
    return any(has_ticket(argument) and "asgi" in argument for argument in _arguments(frame)[:-2][:2])


def missed() -> str:
    """Names any ASGI middleware that has had this request with no mark. Nothing could then refuse what it left to a callback."""
    if current.get():  # the caller is in this process, and its scope has covered that
        return ""
    if _ticketed.get():
        return _missed.get()
    frame: FrameType | None = sys._getframe()
    while frame:
        if not (module := str(frame.f_globals.get("__name__"))).startswith(_HARMLESS) and is_ticketed_call(frame):
            return f"{module}.{frame.f_code.co_qualname}"
        frame = frame.f_back
    return ""


class Entrance:
    """Stands for the __call__ of an ASGI application. A plain function in front has returned by the time that its coroutine runs,
    so this looks for one as the method is fetched. What it gives is still a coroutine function, by which servers know ASGI."""

    def __init__(self, method: Callable[..., Any]) -> None:
        self._method = method

    def __get__(self, app: object, _kind: object = None) -> Callable[..., Any]:
        if app is None:
            return self._method
        method = MethodType(self._method, app)
        if _ticketed.get() or not (front := missed()):
            return method

        async def late(*args: Any, **options: Any) -> Any:
            with marking(True, front):
                return await method(*args, **options)

        return late


def arrive(request: object) -> None:
    """Begins a request's own task. A server may have started that in the context of the last request on the same connection."""
    current.set(None)
    _outside.set(False)
    _missed.set("")
    _ticketed.set(bool(has_ticket(request)))


def arrive_on_thread() -> None:
    """Begins a WSGI request. The last on this thread may have marked a copy of its context, and asgiref writes a copy's values back."""
    if _marked_by.get() is threading.current_thread():
        _ticketed.set(False)
    _sending.set((0, object))


def leave_on_thread(body: object) -> None:
    """Ends a joined WSGI request. Middleware in front may yet write as the server closes the response, in no call that has the request."""
    if not current.get():  # or the caller is in this process, and the thread is its own
        _sending.set((threading.get_ident(), weakref.ref(body)))


def handing_on(function: Callable[..., Any]) -> Callable[..., Any]:
    """Wraps a function that copies the caller's context, so that the copy says whether it is in front of the middleware."""

    def marked(ticketed: bool, /, *args: Any, **options: Any) -> Any:
        _mark(ticketed, missed() if ticketed else "")
        return function(*args, **options)

    def call(*args: Any, **options: Any) -> Any:
        if (ticketed := in_front()) == _ticketed.get():
            return function(*args, **options)
        # The caller's own context is left alone, since a finalizer can call this in the middle of a change to it.
        return _copy_context().run(marked, ticketed, *args, **options)

    return call


def starting(create_task: Callable[..., Any]) -> Callable[..., Any]:
    """Wraps a loop's create_task. A task that is a call of an application is marked from its start, whatever context it is given."""
    hand_on = handing_on(create_task)

    def call(loop: Any, coro: Any, **options: Any) -> Any:
        if type(coro) is CoroutineType and coro.cr_frame and is_ticketed_call(coro.cr_frame):
            given = options.get("context")
            options["context"] = _copy_context() if given is None else given.copy()
            options["context"].run(_mark, True, missed())
        return hand_on(loop, coro, **options)

    return call


def _mark(ticketed: bool, late_for: str) -> None:
    _ticketed.set(ticketed)
    _missed.set(late_for)
    _marked_by.set(threading.current_thread())


@contextmanager
def marking(ticketed: bool, late_for: str = "") -> Iterator[None]:
    """Tells the tasks and threads to which a block hands work whether its request has a ticket."""
    late = _missed.set(late_for or missed() if ticketed else "")
    outer = _ticketed.set(ticketed)
    try:
        yield
    finally:
        _missed.reset(late)
        _ticketed.reset(outer)


@contextmanager
def within(scope: Scope | None) -> Iterator[None]:
    outer = current.set(scope)
    try:
        yield
    finally:
        current.reset(outer)


@contextmanager
def outside() -> Iterator[None]:
    """Runs a block, and the tasks that it starts, outside any transaction. What it does is never undone."""
    outer = _outside.set(True)
    try:
        with within(None):
            yield
    finally:
        _outside.reset(outer)


def in_transaction() -> bool:
    """Reports whether the calling code is part of a transaction."""
    return current.get() is not None


def client_name() -> str | None:
    """Returns the name in the credential of the client whose step, exec or joined call is being handled."""
    scope = current.get()
    return scope.client if scope else None
