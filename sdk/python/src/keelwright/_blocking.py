import _thread
from collections.abc import Callable, Mapping, Sequence
from typing import TypeAlias, cast

from ._agent import START_WAIT, Agent
from ._errors import KeelwrightError
from ._exchange import BaseTransaction, Exchange, Part, refuse_lazy
from ._link import Link
from ._ordinary import trying
from ._types import Key, Outcome, Payloads, Result, Trace, encode, ops_of, result_of
from ._wire import Message

Handler: TypeAlias = Callable[[Part], bytes | str | None]
"""Returning votes for the transaction, and raising votes against it. It must change nothing but its database."""


class Transaction(BaseTransaction):
    """What the function of run is given."""

    def step(self, service: str, payload: bytes | str) -> bytes:
        """Has a service handle a payload, and returns its result. It raises CallError if that fails."""
        return self._result(self._scope.ask(self._step(service, payload)))


class Keelwright(Agent):
    """A process's connection to its agent. Threads may share it. Timeouts are in seconds."""

    def commit(self, payloads: Payloads, *, timeout: float = 10, trace: Trace | None = None) -> str:
        """Commits one payload at each service, or none, and returns the transaction's id."""
        return str(self._transact(Exchange({"op": "commit", "ops": ops_of(payloads)}, self._tracer(trace), timeout))["tx"])

    # read_your_writes, here and in run, waits until every service has applied its part, so that a read which follows
    # finds it. It is off because the call must then ask each service, and wait for its disk. That wait was not measured
    # by itself. Set it when the caller goes on to read what it wrote. See journal/steps.md.
    def exec(
        self, payloads: Payloads, *, key: Key | None = None, read_your_writes: bool = False, timeout: float = 10, trace: Trace | None = None
    ) -> Result:
        """Is commit with each service's result, and with keys and read-your-writes."""
        return result_of(self._transact(Exchange({"op": "exec", "ops": ops_of(payloads)}, self._tracer(trace), timeout, key, read_your_writes)))

    def run(
        self,
        function: Callable[[Transaction], object],
        *,
        key: Key | None = None,
        read_your_writes: bool = False,
        timeout: float = 10,
        trace: Trace | None = None,
    ) -> Result:
        """Commits all the steps, joined calls and queries that the function makes through its handle, or none if it raises an exception.

        The function has 2.7 seconds, and may be called again or not at all, so take what you need from the result.
        """
        if not callable(function):
            raise TypeError("run needs a function")
        return result_of(self._transact(Exchange({"op": "run"}, self._tracer(trace), timeout, key, read_your_writes), function))

    def lookup(self, tx: str, *, timeout: float = 10) -> Outcome:
        """Returns a transaction's outcome. It aborts one that nobody is driving."""
        return cast(Outcome, self._transact(Exchange({"op": "lookup", "tx": tx}, self._trace, timeout))["outcome"])

    def wait(self, tx: str, services: Sequence[str], *, timeout: float = 10) -> Result:
        """Waits until a transaction has committed and the services have applied it, and returns their results."""
        return result_of(self._transact(Exchange({"op": "await", "tx": tx, "services": services}, self._trace, timeout)))

    def services(self) -> list[str]:
        """Returns the names in the agent's service profile."""
        return list(self._link(START_WAIT).hello.get("services", []))

    def serve(self, handlers: Mapping[str, Handler]) -> None:
        """Handles the payloads of these services from now on, in other threads, and in place of any earlier ones."""
        link = self._link(START_WAIT)
        with self._serving(handlers) as request:
            link.ask(request)

    def ready(self) -> None:
        """Raises KeelwrightError with the reason, unless this replica of a service should be given work. It suits a readiness probe."""
        self._check_ready(self._link(0).ask({"op": "ready"}))

    def drain(self) -> None:
        """Begins a graceful stop. From now on ready fails, and other replicas are preferred.

        It returns once the work that is open now has been prepared or given up. Whatever still arrives is served,
        so stop your server next, and then call close.
        """
        self._drain()

    def close(self) -> None:
        """Takes no more work, gives what is in progress five seconds, and disconnects."""
        self._close()

    def __enter__(self) -> "Keelwright":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _transact(self, exchange: Exchange, function: Callable[[Transaction], object] | None = None) -> Message:
        try:
            link = self._link(exchange.patience)
        except KeelwrightError as why:
            raise exchange.lost(why) from None
        with self._working():
            messages = link.request(exchange.request)
            while (message := messages.get()) and "event" in message:
                if (scope := exchange.on_event(link, message)) and function:
                    try:
                        with trying(scope):
                            refuse_lazy(function(Transaction(scope, exchange.trace)))
                    except Exception as raised:
                        exchange.raised = raised
            return exchange.answer(message)

    def _on_handle(self, link: Link, event: Message) -> None:
        try:
            # An executor would refuse work once the main thread had returned, and a handler that hung would stop the exit.
            # Thread.start would wait for the new thread's turn, and meanwhile nobody would get a reply.
            _thread.start_new_thread(self._handle, (link, event))
        except RuntimeError as error:  # there are too many threads, or the interpreter is exiting
            link.send({"op": "end", "scope": event["scope"], "error": {"cause": "conflict", "reason": str(error)}})

    def _handle(self, link: Link, event: Message) -> None:
        with self._handling(link, event) as scope:
            result = self._handlers[event["service"]](Part(scope, event))
            refuse_lazy(result)
            scope.fields["result"] = encode("a handler's result", b"" if result is None else result)
