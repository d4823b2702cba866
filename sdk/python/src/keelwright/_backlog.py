"""Finds out that a server has fallen behind.

Its requests then wait for a thread, or to be accepted, before the library sees them, and no time limit covers that wait. If each went on
to begin a transaction, the queue would only grow. Refusing them costs far less, so it empties. See journal/overload-through-the-agent.md.
"""

import socket
import struct
import sys
import time

from ._agent import Agent

LONG_WAIT = 0.5  # in seconds, and as long as a store lets a transaction wait for a connection
CROWD = 24  # so many more late requests than prompt ones may still be a burst, or have waited for the server to start
REMINDER = 0.2  # the seconds between two reports to the agent, which forgets one after half a second

_SINCE_DATA = struct.Struct("52xI")  # tcpi_last_data_recv, in Linux's struct tcp_info


class Backlog:
    """Follows the requests of one server. Threads share it with no lock, since a miscount only moves a refusal by one request."""

    def __init__(self, kw: Agent) -> None:
        self._kw, self._late, self._reported = kw, 0, 0.0

    def is_excess(self, connection: object) -> bool:
        """Takes the socket of a request that is beginning, and returns whether that should begin no work."""
        if _waited(connection) <= LONG_WAIT:  # which shows little by itself, since the kernel may have dropped its first packets
            self._late = max(self._late - 1, 0)
            return False
        self._late = late = min(self._late + 1, 2 * CROWD)
        if late > CROWD and time.monotonic() - self._reported > REMINDER and (link := self._kw._ready):
            self._reported = time.monotonic()
            link.send({"op": "behind"})  # payloads pass no queue, and their handlers would keep the interpreter from the server
        return late > CROWD


def _waited(connection: object) -> float:
    """Asks the kernel how long ago the request arrived. It is 0 where that cannot be known."""
    if sys.platform == "linux" and isinstance(connection, socket.socket):
        try:
            return float(_SINCE_DATA.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _SINCE_DATA.size))[0]) / 1000
        except (OSError, struct.error):
            pass  # it is not TCP
    return 0
