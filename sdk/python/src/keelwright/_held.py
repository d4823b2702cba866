from dataclasses import dataclass, field

from ._errors import describe
from ._link import logger
from ._types import LENGTH_HEADER, REFUSAL_HEADER, Message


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


def refused(reply: Message) -> Response:
    return Response(reply["status"], [], [reply.get("body", "").encode()]).add_headers(reply)


def unavailable(error: Exception) -> Response:
    return Response(503, [(REFUSAL_HEADER, "unavailable"), ("content-type", "text/plain; charset=utf-8")], [f"{describe(error)}\n".encode()])


def failed(request: str, raised: Exception) -> Response:
    logger.error("the handler of %s failed", request, exc_info=raised)
    return Response(500, [("content-type", "text/plain; charset=utf-8")], [b"Internal Server Error\n"])
