"""What the middleware for WSGI and that for ASGI have in common."""

from dataclasses import dataclass, field

from ._errors import UsageError, describe
from ._link import Link, logger
from ._scope import Ordinary, Scope
from ._wire import LENGTH_HEADER, REFUSAL_HEADER, Message

ADMITTED_KEY = "keelwright.admitted"  # in every request that has passed the middleware. It is None if there was no ticket.
_TEXT = ("content-type", "text/plain; charset=utf-8")


@dataclass
class Response:
    """A response that is held back, since its receipts go in a header and are known only when the handler has finished."""

    status: int = 0
    headers: list[tuple[str, str]] = field(default_factory=list)
    body: list[bytes] = field(default_factory=list)

    def add_headers(self, reply: Message, method: str = "GET") -> "Response":
        added = dict(reply.get("headers", {}))
        length = sum(map(len, self.body))
        added[LENGTH_HEADER] = str(length)
        has_body = length > 0 or method != "HEAD" and self.status not in (204, 304)
        if has_body and not any(name.lower() in ("content-length", "transfer-encoding") for name, _ in self.headers):
            added["content-length"] = str(length)  # or in HTTP/1.0 a reply that is cut would look whole
        self.headers = [(name, value) for name, value in self.headers if name.lower() not in added] + list(added.items())
        return self


class Admitted:
    """A request whose ticket the agent has accepted. Only one wrapped handler can act for it, and only until it is answered."""

    def __init__(self, link: Link, reply: Message, request: str, around: Ordinary) -> None:
        self._scope = Scope(link, reply, joined=True)
        around.joined = self._scope  # from now on the rest of the request is refused
        self._request = request
        self._unclaimed = [True]  # pop is atomic, and the handler may be in another thread than the middleware
        self._joined = True

    def _claim(self) -> bool:
        try:
            return self._unclaimed.pop()
        except IndexError:
            return False

    def begin(self) -> Scope:
        """Returns the scope for the wrapped handler."""
        if not self._claim():
            why = "the handler was not run, since its request has been answered, or has run a joined handler already: wrap only the route's own"
            raise self._scope.fail(UsageError(why))
        return self._scope

    def end(self, response: Response) -> Message:
        """Returns the request that ends the scope, now that there is a response."""
        if self._claim():
            self._joined = False
            self._scope.close(UsageError(
                f"{self._request} was answered with status {response.status} by no joined handler, so anything that it did is outside the transaction: "
                "if the route may join, wrap its handler with @keelwright.joined"
            ))
        elif not self._scope.judged:
            self._scope.close(UsageError("middleware answered while the handler was still running, so that may have got only halfway"))
        self._scope.fields["status"] = response.status  # an error is sent with none, so that no status can let the try go on
        return self._scope.end()

    def fail(self, raised: BaseException) -> Response:
        """Returns the response for an exception that has reached the middleware."""
        if isinstance(raised, Exception):
            logger.error("the handler of %s failed", self._request, exc_info=raised)
        self._scope.fail(raised)
        return Response(500, [_TEXT], [b"Internal Server Error\n"])

    def answer(self, response: Response, ended: Message) -> Response:
        """Adds the receipts, which are in the reply to the end. A route that did not join gets none."""
        if self._joined:
            return response.add_headers(ended, self._request.partition(" ")[0])
        return Response(response.status if response.status >= 400 else 500, [_TEXT], [f"{self._scope.failure}\n".encode()]).add_headers({})


def refused(reply: Message) -> Response:
    return Response(reply["status"], [], [reply.get("body", "").encode()]).add_headers(reply)


def unavailable(error: Exception, *, away: bool = False) -> Response:
    """Its caller tries again after away. So that is only for want of an agent, and before the handler has run."""
    return Response(503, [(REFUSAL_HEADER, "away" if away else "unavailable"), _TEXT], [f"{describe(error)}\n".encode()])
