"""The test application for threads, on Flask. Usage: conformance_wsgi.py SOCKET PORT"""

import json
import sys
import threading
import time
from contextlib import nullcontext
from dataclasses import dataclass, replace
from typing import Any

import flask
import httpx
import psycopg
from scripts import ADD, answer, failure, options, payloads, perform_plain

import keelwright
import keelwright.httpx
import keelwright.psycopg
import keelwright.wsgi

kw = keelwright.Keelwright(sys.argv[1])
serving = threading.Event()
connections = httpx.HTTPTransport()
app = flask.Flask(__name__)
app.wsgi_app = keelwright.wsgi.Middleware(app.wsgi_app, kw)  # type: ignore[assignment]


@dataclass
class Script:
    tx: keelwright.Transaction | None = None
    traceparent: str = ""
    db: psycopg.Connection[Any] | None = None

    def run(self, script: str | bytes) -> str:
        words: list[str] = []
        self.perform(script, words)
        return " ".join(filter(None, words))

    def perform(self, script: str | bytes, words: list[str]) -> None:
        for action in json.loads(script or "[]") or []:
            inner = action.get("script", "")
            match action["do"]:
                case "add" | "sql":
                    borrowed: Any = nullcontext(self.db) if self.db else keelwright.psycopg.connect()
                    with borrowed as db:
                        if action["do"] == "add":
                            words.append(str(db.execute(ADD, [action["text"]]).fetchall()[0][0]))
                        else:
                            db.execute(action["text"])
                case "commit" | "rollback":
                    with keelwright.psycopg.connect() as db, db.transaction(force_rollback=action["do"] == "rollback"):
                        replace(self, db=db).perform(inner, words)
                case "try":
                    try:
                        self.perform(inner, words)
                    except Exception:
                        words.append("caught")
                case "step":
                    assert self.tx
                    words.append(self.tx.step(action["service"], inner).decode())
                case "call":
                    client = httpx.Client(transport=keelwright.httpx.Transport(action["service"], connections))
                    response = client.post(action["url"], content=inner)
                    if response.status_code != 200:
                        raise RuntimeError(f"status {response.status_code}: {response.text}")
                    words.append(response.text)
                case "sleep":
                    time.sleep(action["ms"] / 1000)
                case _:
                    words.append(perform_plain(action, self.traceparent))


@app.get("/ready")
def ready() -> tuple[str, int]:
    return "", 200 if serving.is_set() and kw.connected else 503


@app.post("/script")
def script() -> tuple[str, int]:
    try:
        return Script().run(flask.request.get_data()), 200
    except Exception as error:
        return str(error), int(flask.request.args.get("failure", 500))


@app.post("/client")
def client() -> dict[str, Any]:
    order = json.loads(flask.request.get_data())
    try:
        match order["op"]:
            case "commit":
                return {"tx": kw.commit(payloads(order), **options(order))}
            case "exec":
                return answer(kw.exec(payloads(order), **options(order)))
            case "run":
                return answer(kw.run(lambda tx: tx.set_result("output", Script(tx).run(order.get("script"))), **options(order)))
            case "lookup":
                return {"outcome": kw.lookup(order.get("tx"), **options(order))}
        return answer(kw.wait(order.get("tx"), order.get("services"), **options(order)))
    except keelwright.KeelwrightError as error:
        return failure(error)


def handle(part: keelwright.Part) -> str:
    return Script(traceparent=part.trace.get("traceparent", "")).run(part.payload)


if services := kw.services():
    kw.serve(dict.fromkeys(services, handle))
serving.set()
app.run("127.0.0.1", int(sys.argv[2]))
