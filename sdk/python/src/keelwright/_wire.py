"""What sdk/protocol.md fixes about messages and headers."""

from typing import Any, TypeAlias

Message: TypeAlias = dict[str, Any]  # the agent leaves out any field that is empty, false or 0

VERSION = 3

TICKET_HEADER = "keelwright-ticket"
SEAL_HEADER = "keelwright-seal"
RECEIPTS_HEADER = "keelwright-receipts"
LENGTH_HEADER = "keelwright-length"
REFUSAL_HEADER = "keelwright-refusal"
