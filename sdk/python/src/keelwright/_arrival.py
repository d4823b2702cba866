"""Marks what middleware in front of ours hands to a task or a thread, so that its statements and calls are refused there too.

WSGI and ASGI have no hook for that. So this wraps the methods by which uvicorn and Starlette call their middleware, to mark a
request as it arrives. For other servers it wraps the ways in which work is handed on. A request that middleware has had before
it got its mark cannot join.
"""

import contextvars
import functools
import importlib
import sys
from concurrent.futures import ThreadPoolExecutor
from types import ModuleType
from typing import Any

from ._scope import Entrance, arrive, current, handing_on, has_ticket, in_front, marking, starting, within


def mark_requests() -> None:
    """Leaves alone whatever is not installed."""
    for protocol in "h11_impl", "httptools_impl":
        _wrap(f"uvicorn.protocols.http.{protocol}", "RequestResponseCycle", "run_asgi", _in_uvicorn)
    _wrap("starlette.applications", "Starlette", "__call__", _in_starlette)
    _wrap("starlette.applications", "Starlette", "__call__", Entrance)
    _wrap("fastapi.applications", "FastAPI", "__call__", Entrance)
    _wrap("uvloop", "Loop", "create_task", starting)


@functools.cache  # so that it is done once
def mark_what_is_handed_on() -> None:
    _wrap("asyncio", "BaseEventLoop", "create_task", starting)
    _wrap("concurrent.futures", "ThreadPoolExecutor", "submit", _submitting)
    plain = contextvars.copy_context
    marked = functools.wraps(plain)(handing_on(plain))
    for module in sys.modules.copy().values():  # some have imported it by name
        if type(module) is ModuleType and vars(module).get("copy_context") is plain:
            vars(module)["copy_context"] = marked


def join_executors() -> None:
    """Has a loop's run_in_executor take the transaction along, as to_thread does. Its thread is not one that the application started."""
    _wrap("asyncio", "BaseEventLoop", "run_in_executor", _in_executor)
    _wrap("uvloop", "Loop", "run_in_executor", _in_executor)


def _wrap(module: str, owner: str, name: str, wrapper: Any) -> None:
    try:
        kind = getattr(importlib.import_module(module), owner)
        method = getattr(kind, name)
    except (ImportError, AttributeError):
        return
    setattr(kind, name, functools.wraps(method)(wrapper(method)))


def _in_uvicorn(method: Any) -> Any:
    async def run_asgi(self: Any, *args: Any, **options: Any) -> Any:
        arrive(self.scope)
        return await method(self, *args, **options)

    return run_asgi


def _in_starlette(method: Any) -> Any:
    async def call(self: Any, scope: Any, receive: Any, send: Any) -> Any:
        with marking(bool(has_ticket(scope))):
            return await method(self, scope, receive, send)

    return call


def _in_executor(method: Any) -> Any:
    def run_in_executor(self: Any, executor: Any, func: Any, *args: Any) -> Any:
        scope = current.get()

        def joined(*args: Any) -> Any:
            with within(scope):  # for this job alone
                return func(*args)

        in_this_process = executor is None or isinstance(executor, ThreadPoolExecutor)
        return method(self, executor, joined if scope and in_this_process else func, *args)

    return run_in_executor


def _submitting(method: Any) -> Any:
    def submit(self: Any, function: Any, /, *args: Any, **options: Any) -> Any:
        def marked(*args: Any, **options: Any) -> Any:
            with marking(True):  # for this job alone, since the thread goes on to others
                return function(*args, **options)

        return method(self, marked if in_front() else function, *args, **options)

    return submit
