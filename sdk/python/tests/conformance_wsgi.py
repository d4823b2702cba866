"""The test application for threads, on Flask. Usage: conformance_wsgi.py PORT"""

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
import psycopg_pool
from scripts import ADD, POOL, URL, answer, failure, options, payloads, perform_plain

import keelwright
import keelwright.httpx
import keelwright.psycopg
import keelwright.wsgi

kw = keelwright.Keelwright()
pool = psycopg_pool.ConnectionPool(URL, open=True, **POOL)
database = keelwright.psycopg.Database(kw, pool)
serving = threading.Event()
connections = httpx.HTTPTransport()
app = flask.Flask(__name__)
app.wsgi_app = keelwright.wsgi.Middleware(app.wsgi_app, kw)  # type: ignore[method-assign]


@dataclass
class Script:
    tx: keelwright.Handle
    db: psycopg.Connection[Any] | None = None

    def run(self, script: str | bytes) -> str:
        words: list[str] = []
        self.perform(script, words)
        return " ".join(filter(None, words))

    def perform(self, script: str | bytes, words: list[str]) -> None:
        for action in json.loads(script or "[]") or []:
            inner = action.get("script", "")
            match action["do"]:
                case "add" | "sql" | "value":
                    borrowed: Any = nullcontext(self.db) if self.db else database.connection(self.tx)
                    with borrowed as db:
                        if action["do"] == "add":
                            words.append(str(db.execute(ADD, [action["text"]]).fetchall()[0][0]))
                        elif action["do"] == "value":
                            words.append(db.execute(action["text"]).fetchall()[0][0])
                        else:
                            db.execute(action["text"])
                case "outside":  # for verify/e2e/languages
                    with keelwright.outside(), pool.connection() as db:
                        db.execute(action["text"])
                case "commit" | "rollback":
                    with database.connection(self.tx) as db, db.transaction(force_rollback=action["do"] == "rollback"):
                        replace(self, db=db).perform(inner, words)
                case "try":
                    try:
                        self.perform(inner, words)
                    except Exception:
                        words.append("caught")
                case "step":
                    assert isinstance(self.tx, keelwright.Transaction)
                    words.append(self.tx.step(action["service"], inner).decode())
                case "call":
                    client = httpx.Client(transport=keelwright.httpx.Transport(action["service"], connections))
                    response = client.post(action["url"], content=inner, extensions={"keelwright": self.tx})
                    if response.status_code != 200:
                        raise RuntimeError(f"status {response.status_code}: {response.text}")
                    words.append(response.text)
                case "sleep":
                    time.sleep(action["ms"] / 1000)
                case _:
                    words.append(perform_plain(action, self.tx))


@app.get("/ready")
def ready() -> tuple[str, int]:
    return "", 200 if serving.is_set() and kw.connected else 503


@app.post("/script")
@keelwright.joined(request=flask.request)
def script(tx: keelwright.Handle) -> tuple[str, int]:
    try:
        return Script(tx).run(flask.request.get_data()), 200
    except Exception as error:
        if "failure" not in flask.request.args:
            raise
        return str(error), int(flask.request.args["failure"])


@app.errorhandler(Exception)
def explain(error: Exception) -> tuple[str, int]:
    return str(error), 500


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
    return Script(part).run(part.payload)


def serve() -> None:
    if services := kw.services():
        kw.serve(dict.fromkeys(services, handle))
    serving.set()


threading.Thread(target=serve, daemon=True).start()  # so that ordinary requests are taken without an agent too
if __name__ == "__main__":
    app.run("127.0.0.1", int(sys.argv[1]))
