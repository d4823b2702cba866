from ._types import Result, result_of
from ._wire import Message


class KeelwrightError(Exception):
    """The base of every error that comes from Keelwright."""

    cause: str | None = None
    """One of declined, conflict, contended, failed, timeout, unreachable, busy, no-quorum, stale and abandoned."""
    service: str | None = None
    """The service that caused the error, if one did."""
    reason: str | None = None
    """What that service said."""
    tx: str | None = None
    """The transaction's id, if it had one."""


class AbortedError(KeelwrightError):
    """No service applies its part. If your function raised an exception, that is the __cause__."""

    unanswered: str | None = None
    """A service from which a joined call got no answer. If a server without Keelwright ran that call, its work stays."""


class RefusedError(KeelwrightError):
    """Nothing happened, and nothing will. Try again later."""

    retry_after: float = 0
    """In seconds."""


class InvalidError(KeelwrightError):
    """Nothing happened, and trying again will not help."""


class UnknownOutcomeError(KeelwrightError):
    """The transaction may have committed, or may still. Look tx up, or try again with the same key."""

    expired: bool = False
    """The outcome is no longer kept."""
    key_reused: bool = False
    """Another request has committed under this key, so trying again will not help."""


class UnappliedError(KeelwrightError):
    """The transaction has committed, but some services did not confirm that, or give their results, in time."""

    services: list[str]
    result: Result
    lost: bool = False
    """Each of those services has none of the changes, as after a restore. Make them again in those alone."""
    cannot_tell: bool = False
    """One of them may or may not have the changes. Look at its data before you make them again."""


class CallError(KeelwrightError):
    """A step or a joined call has failed.

    From run itself: a server answered a call without joining, so what it did stays, though the try has not committed.
    """


class EndedError(KeelwrightError):
    """The code has outlived its part in the transaction, and none of what it does now is kept."""


class UsageError(KeelwrightError):
    """The library or the agent was used wrongly. The request was not carried out, and this says nothing of its key."""


class Decline(Exception):
    """Raise this to vote against the transaction. The client is given the reason."""


class Conflict(Exception):
    """Raise this on losing a race. The transaction is then tried again."""


_KINDS: dict[str, type[KeelwrightError]] = {
    "aborted": AbortedError,
    "refused": RefusedError,
    "invalid": InvalidError,
    "unapplied": UnappliedError,
    "call": CallError,
    "ended": EndedError,
    "protocol": UsageError,
}


def error_of(reply: Message) -> KeelwrightError:
    wire = reply["error"]
    error = _KINDS.get(wire.get("kind"), UnknownOutcomeError)(wire.get("message"))
    error.cause, error.service, error.reason, error.tx = map(wire.get, ("cause", "service", "reason", "tx"))
    if isinstance(error, AbortedError):
        error.unanswered = wire.get("unanswered")
    elif isinstance(error, RefusedError):
        error.retry_after = wire.get("retryAfterMs", 0) / 1000
    elif isinstance(error, UnknownOutcomeError):
        error.expired, error.key_reused = wire.get("expired", False), wire.get("keyReused", False)
    elif isinstance(error, UnappliedError):
        error.services, error.result = wire.get("services", []), result_of(reply)
        error.lost, error.cannot_tell = wire.get("lost", False), wire.get("cannotTell", False)
    return error


def report(raised: BaseException) -> Message:
    """Words what the application raised for the agent."""
    reason = describe(raised)
    if isinstance(raised, CallError):
        return {"kind": "call", "message": reason, "cause": raised.cause, "service": raised.service, "reason": raised.reason}
    cause = "declined" if isinstance(raised, Decline) else "conflict" if isinstance(raised, Conflict) else None
    return {"reason": reason, "cause": cause}


def describe(raised: BaseException) -> str:
    """Returns a message that is short, and is valid Unicode, so that the agent cannot refuse it."""
    return (str(raised) or type(raised).__name__)[:4096].encode(errors="replace").decode()
