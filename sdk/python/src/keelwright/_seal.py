"""A ticket is good for one body, whose seal travels beside it."""

import hashlib
import re
import secrets

from ._wire import Message

_FORM = re.compile(r"([0-9A-Za-z]{16,64}) ([0-9]{1,15}) [0-9a-f]{64}")
_UNASKED_BYTES = 64 << 10  # how much of a body is read before the agent has seen its ticket


def seal_of(body: bytes, salt: str = "") -> str:
    salt = salt or secrets.token_hex(16)
    digest = hashlib.sha256(salt.encode())
    digest.update(body)
    return f"{salt} {len(body)} {digest.hexdigest()}"


class Join:
    """The messages by which a request asks to join."""

    def __init__(self, ticket: str, request: str, seal: str) -> None:
        fields = _FORM.fullmatch(seal)
        self._salt = fields[1] if fields else ""
        self.limit = int(fields[2]) + 1 if fields else 0  # how much of the body to read
        self.asks_first = self.limit > _UNASKED_BYTES + 1
        self.unread: Message = {"op": "join", "ticket": ticket, "request": request, "seal": seal if fields else None}

    def having_read(self, body: bytes) -> Message:
        return self.unread | {"received": seal_of(body, self._salt)} if self._salt else self.unread
