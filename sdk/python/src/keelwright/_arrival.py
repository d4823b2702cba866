"""Marks an ASGI request before any middleware has it, so that what is in front of ours can be refused in any task or thread.

ASGI has no hook for that, so this wraps the methods by which uvicorn and Starlette call their middleware.
"""

import functools
import importlib
from typing import Any

from ._scope import arrive, marking


def mark_requests() -> None:
    """Leaves alone whatever is not installed."""
    for protocol in "h11_impl", "httptools_impl":
        _wrap(f"uvicorn.protocols.http.{protocol}", "RequestResponseCycle", "run_asgi", _in_uvicorn)
    _wrap("starlette.applications", "Starlette", "__call__", _in_starlette)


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
        with marking(scope):
            return await method(self, scope, receive, send)

    return call
