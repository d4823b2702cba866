"""What the two test applications of `keelwright conform library` share. internal/agent/conform/library/README.md specifies them."""

import os
from typing import Any

import keelwright

ADD = "INSERT INTO counts VALUES (%s, 1) ON CONFLICT (k) DO UPDATE SET n = counts.n + 1 RETURNING n"

# That is a connection string of Go's driver, which takes any setting as a parameter.
URL = os.environ["KEELWRIGHT_TEST_DATABASE"].replace("search_path=", "options=-csearch_path%3D")
POOL: dict[str, Any] = {"min_size": 4, "max_size": 32, "kwargs": {"autocommit": True}}

KINDS = {
    keelwright.AbortedError: "aborted",
    keelwright.RefusedError: "refused",
    keelwright.InvalidError: "invalid",
    keelwright.UnknownOutcomeError: "unknown",
    keelwright.UnappliedError: "unapplied",
    keelwright.UsageError: "protocol",
    keelwright.CallError: "call",
}


def perform_plain(action: dict[str, Any], tx: keelwright.Handle) -> str:
    """Performs an action that does not wait."""
    match action["do"]:
        case "echo":
            return str(action.get("text", ""))
        case "client":
            return tx.client or ""
        case "trace":
            return tx.trace.get("traceparent", "") if isinstance(tx, keelwright.Part) else ""
        case "idle":
            tx.may_do_nothing()
            return ""
        case "decline":
            raise keelwright.Decline(action["text"])
        case "fail":
            raise RuntimeError(action["text"])
    raise ValueError(f"there is no action {action['do']}")


def payloads(order: dict[str, Any]) -> keelwright.Payloads:
    return [(op["service"], op.get("payload", "")) for op in order.get("ops") or []]


def options(order: dict[str, Any]) -> dict[str, Any]:
    given = {
        "key": order.get("key") and keelwright.Key(order["key"].get("service", ""), order["key"].get("key", "")),
        "read_your_writes": order.get("readYourWrites"),
        "timeout": order.get("timeoutMs", 0) / 1000,
        "trace": order.get("traceparent") and {"traceparent": order["traceparent"]},
    }
    return {name: value for name, value in given.items() if value}


def answer(result: keelwright.Result) -> dict[str, Any]:
    return {"tx": result.tx, "repeated": result.repeated, "values": {name: value.decode() for name, value in result.values.items()}}


def failure(error: keelwright.KeelwrightError) -> dict[str, Any]:
    fields = {"kind": KINDS[type(error)], "message": str(error), "cause": error.cause, "service": error.service, "reason": error.reason, "tx": error.tx}
    if isinstance(error, keelwright.UnappliedError):
        return {"error": {**fields, "lost": error.lost, "cannotTell": error.cannot_tell}, **answer(error.result)}
    return {"error": fields}
