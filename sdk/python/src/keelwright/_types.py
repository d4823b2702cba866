"""The values that applications see, and their forms in the messages of sdk/protocol.md."""

from base64 import b64decode, b64encode
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple, TypeAlias

from ._wire import Message

Trace: TypeAlias = Mapping[str, str]
Payloads: TypeAlias = Mapping[str, bytes | str] | Iterable[tuple[str, bytes | str]]
Outcome: TypeAlias = Literal["committed", "aborted", "expired"]


class Key(NamedTuple):
    """At most one transaction commits under a key. Every try must name the same service to keep it."""

    service: str
    key: str
    fingerprint: str | None = None
    """Names the request. A later try with the same key and another fingerprint gets key_reused."""


@dataclass(frozen=True)
class Result:
    tx: str | None
    """The transaction's id. A run that left nothing to commit has none."""
    values: dict[str, bytes]
    """Each service's result under its name, and what set_result added."""
    repeated: bool
    """An earlier try with the key had committed, and this is that one's result."""


def by(service: str, key: str) -> str:
    """Names the shard of a service that has a key. Use it wherever a payload or a step names its service."""
    if not isinstance(key, str) or not key:
        raise TypeError("by needs the name of a service, and then a key that is a str and not empty")
    return f"{service}#{key}"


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
