"""Keelwright for asyncio. Each method is that of keelwright.Keelwright, which has its description."""

import asyncio
import contextvars
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TypeAlias, cast

from ._agent import START_WAIT, Agent
from ._errors import KeelwrightError
from ._exchange import BaseTransaction, Exchange, Part, refuse_lazy
from ._link import Link
from ._ordinary import trying
from ._types import Key, Outcome, Payloads, Result, Trace, encode, ops_of, result_of
from ._wire import Message

__all__ = ["Handler", "Keelwright", "Transaction"]

Handler: TypeAlias = Callable[[Part], Awaitable[bytes | str | None]]

_tasks: set[asyncio.Task[None]] = set()  # a loop keeps only weak references to its tasks


class Transaction(BaseTransaction):
    async def step(self, service: str, payload: bytes | str) -> bytes:
        return self._result(await self._scope.ask_async(self._step(service, payload)))


class Keelwright(Agent):
    """A process's connection to its agent. A request that is cancelled may still commit, so give it a key."""

    async def commit(self, payloads: Payloads, *, timeout: float = 10, trace: Trace | None = None) -> str:
        return str((await self._transact(Exchange({"op": "commit", "ops": ops_of(payloads)}, self._tracer(trace), timeout)))["tx"])

    # read_your_writes, here and in run, waits until every service has applied its part, so that a read which follows
    # finds it. It is off because the call must then ask each service, and wait for its disk. That wait was not measured
    # by itself. Set it when the caller goes on to read what it wrote. See journal/steps.md.
    async def exec(
        self, payloads: Payloads, *, key: Key | None = None, read_your_writes: bool = False, timeout: float = 10, trace: Trace | None = None
    ) -> Result:
        exchange = Exchange({"op": "exec", "ops": ops_of(payloads)}, self._tracer(trace), timeout, key, read_your_writes)
        return result_of(await self._transact(exchange))

    async def run(
        self,
        function: Callable[[Transaction], Awaitable[object]],
        *,
        key: Key | None = None,
        read_your_writes: bool = False,
        timeout: float = 10,
        trace: Trace | None = None,
    ) -> Result:
        if not callable(function):
            raise TypeError("run needs an async function")
        return result_of(await self._transact(Exchange({"op": "run"}, self._tracer(trace), timeout, key, read_your_writes), function))

    async def lookup(self, tx: str, *, timeout: float = 10) -> Outcome:
        return cast(Outcome, (await self._transact(Exchange({"op": "lookup", "tx": tx}, self._trace, timeout)))["outcome"])

    async def wait(self, tx: str, services: Sequence[str], *, timeout: float = 10) -> Result:
        return result_of(await self._transact(Exchange({"op": "await", "tx": tx, "services": services}, self._trace, timeout)))

    async def services(self) -> list[str]:
        return list((await self._link_async(START_WAIT)).hello.get("services", []))

    async def serve(self, handlers: Mapping[str, Handler]) -> None:
        """Handles the payloads of these services from now on, as tasks of the running loop."""
        link = await self._link_async(START_WAIT)
        self._loop = asyncio.get_running_loop()
        with self._serving(handlers) as request:
            await link.ask_async(request)

    async def ready(self) -> None:
        self._check_ready(await self._link(0).ask_async({"op": "ready"}))

    async def drain(self) -> None:
        await asyncio.to_thread(self._drain)

    async def close(self) -> None:
        await asyncio.to_thread(self._close)

    async def __aenter__(self) -> "Keelwright":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _transact(self, exchange: Exchange, function: Callable[[Transaction], Awaitable[object]] | None = None) -> Message:
        try:
            link = await self._link_async(exchange.patience)
        except KeelwrightError as why:
            raise exchange.lost(why) from None
        self._loop = asyncio.get_running_loop()
        with self._working():
            messages = link.request_async(exchange.request)
            while (message := await messages.get()) and "event" in message:
                if (scope := exchange.on_event(link, message)) and function:
                    try:
                        with trying(scope):
                            refuse_lazy(await function(Transaction(scope, exchange.trace)))
                    except Exception as raised:
                        exchange.raised = raised
            return exchange.answer(message)

    def _on_handle(self, link: Link, event: Message) -> None:
        def start() -> None:
            task = asyncio.create_task(self._handle(link, event))
            _tasks.add(task)
            task.add_done_callback(_tasks.discard)

        assert self._loop, "serve has set it"
        try:
            self._loop.call_soon_threadsafe(start, context=contextvars.Context())
        except RuntimeError as error:  # the loop has closed
            link.send({"op": "end", "scope": event["scope"], "error": {"cause": "conflict", "reason": str(error)}})

    async def _handle(self, link: Link, event: Message) -> None:
        with self._handling(link, event) as scope:
            result = await self._handlers[event["service"]](Part(scope, event))
            scope.fields["result"] = encode("a handler's result", b"" if result is None else result)
