"""The values that applications see, and their forms in the messages of docs/reference/agent.md."""

from base64 import b64decode, b64encode
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, TypeAlias

Message: TypeAlias = dict[str, Any]  # the agent leaves out any field that is empty, false or 0
Trace: TypeAlias = Mapping[str, str]
Payloads: TypeAlias = Mapping[str, bytes | str] | Iterable[tuple[str, bytes | str]]
Outcome: TypeAlias = Literal["committed", "aborted", "expired"]

TICKET_HEADER = "keelwright-ticket"
RECEIPTS_HEADER = "keelwright-receipts"
LENGTH_HEADER = "keelwright-length"
REFUSAL_HEADER = "keelwright-refusal"


class Key(NamedTuple):
    """At most one transaction commits under a key. Every try must name the same service to keep it."""

    service: str
    key: str


@dataclass(frozen=True)
class Result:
    tx: str | None
    """The transaction's id. A run that left nothing to commit has none."""
    values: dict[str, bytes]
    """Each service's result under its name, and what set_result added."""
    repeated: bool
    """An earlier try with the key had committed, and this is that one's result."""


@dataclass(frozen=True)
class Part:
    """A service's part of a transaction."""

    service: str
    payload: bytes
    tx: str | None
    """The transaction's id, except in a step."""
    client: str | None
    """The name in the client's credential, except under commit."""
    trace: dict[str, str]
    """The client's traceparent and tracestate, if it gave any."""


def encode(what: str, value: object) -> str:
    if isinstance(value, str):
        value = value.encode()
    if not isinstance(value, (bytes, bytearray, memoryview)):
        raise TypeError(f"{what} must be bytes or str, not {type(value).__name__}: json.dumps can make one")
    return b64encode(value).decode()


def ops_of(payloads: Payloads) -> list[Message]:
    if isinstance(payloads, (str, bytes)) or not isinstance(payloads, Iterable):
        raise TypeError('the payloads must be a mapping from services to payloads, such as {"vessel": "3 slots"}')
    pairs = payloads.items() if isinstance(payloads, Mapping) else payloads
    return [{"service": service, "payload": encode(f"the payload for {service}", payload)} for service, payload in pairs]


def trace_of(carrier: Trace) -> dict[str, str]:
    """Keeps only the two fields, since a propagator may add others, which the agent would refuse."""
    return {name: carrier[name] for name in ("traceparent", "tracestate") if name in carrier}


def result_of(reply: Message) -> Result:
    values = {name: b64decode(value) for name, value in reply.get("values", {}).items()}
    return Result(reply.get("tx"), values, reply.get("repeated", False))


def part_of(event: Message) -> Part:
    return Part(event["service"], b64decode(event.get("payload", "")), event.get("tx"), event.get("client"), trace_of(event))
