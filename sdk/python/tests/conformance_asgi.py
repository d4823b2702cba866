"""The test application for asyncio, on Starlette. Usage: conformance_asgi.py PORT"""

import asyncio
import json
import os
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from dataclasses import dataclass, replace
from typing import Any

import httpx
import psycopg
import psycopg_pool
import uvicorn
from scripts import ADD, POOL, URL, answer, failure, options, payloads, perform_plain
from starlette.applications import Starlette
from starlette.requests import Request
from starlette.responses import JSONResponse, Response
from starlette.routing import Route

import keelwright
import keelwright.aio
import keelwright.asgi
import keelwright.httpx
import keelwright.psycopg

# Starlette would give a handler for Exception itself only what has passed all middleware.
FAILURES = RuntimeError, keelwright.Decline, keelwright.KeelwrightError, psycopg.Error

kw = keelwright.aio.Keelwright()
pool = psycopg_pool.AsyncConnectionPool(URL, open=False, **POOL)
database = keelwright.psycopg.AsyncDatabase(kw, pool)
connections = httpx.AsyncHTTPTransport()


@dataclass
class Script:
    tx: keelwright.Handle
    db: psycopg.AsyncConnection[Any] | None = None

    async def run(self, script: str | bytes) -> str:
        words: list[str] = []
        await self.perform(script, words)
        return " ".join(filter(None, words))

    async def perform(self, script: str | bytes, words: list[str]) -> None:
        for action in json.loads(script or "[]") or []:
            inner = action.get("script", "")
            match action["do"]:
                case "add" | "sql" | "value":
                    borrowed: Any = nullcontext(self.db) if self.db else database.connection(self.tx)
                    async with borrowed as db:
                        if action["do"] == "add":
                            words.append(str((await (await db.execute(ADD, [action["text"]])).fetchall())[0][0]))
                        elif action["do"] == "value":
                            words.append((await (await db.execute(action["text"])).fetchall())[0][0])
                        else:
                            await db.execute(action["text"])
                case "commit" | "rollback":
                    async with database.connection(self.tx) as db, db.transaction(force_rollback=action["do"] == "rollback"):
                        await replace(self, db=db).perform(inner, words)
                case "try":
                    try:
                        await self.perform(inner, words)
                    except Exception:
                        words.append("caught")
                case "step":
                    assert isinstance(self.tx, keelwright.aio.Transaction)
                    words.append((await self.tx.step(action["service"], inner)).decode())
                case "call":
                    client = httpx.AsyncClient(transport=keelwright.httpx.AsyncTransport(action["service"], connections))
                    response = await client.post(action["url"], content=inner, extensions={"keelwright": self.tx})
                    if response.status_code != 200:
                        raise RuntimeError(f"status {response.status_code}: {response.text}")
                    words.append(response.text)
                case "sleep":
                    await asyncio.sleep(action["ms"] / 1000)
                case _:
                    words.append(perform_plain(action, self.tx))


async def ready(_: Request) -> Response:
    return Response(status_code=200 if kw.connected else 503)


async def readyz(_: Request) -> Response:
    try:
        await kw.ready()
    except keelwright.KeelwrightError as why:
        return Response(str(why), 503)
    return Response()


@keelwright.joined
async def script(tx: keelwright.Handle, request: Request) -> Response:
    try:
        return Response(await Script(tx).run(await request.body()))
    except Exception as error:
        if "failure" not in request.query_params:
            raise
        return Response(str(error), int(request.query_params["failure"]))


async def explain(_: Request, error: Exception) -> Response:
    return Response(str(error), 500)


async def client(request: Request) -> Response:
    try:
        return JSONResponse(await obey(await request.json()))
    except keelwright.KeelwrightError as error:
        return JSONResponse(failure(error))


async def obey(order: Any) -> dict[str, Any]:
    async def function(tx: keelwright.aio.Transaction) -> None:
        tx.set_result("output", await Script(tx).run(order.get("script")))

    match order["op"]:
        case "commit":
            return {"tx": await kw.commit(payloads(order), **options(order))}
        case "exec":
            return answer(await kw.exec(payloads(order), **options(order)))
        case "run":
            return answer(await kw.run(function, **options(order)))
        case "lookup":
            return {"outcome": await kw.lookup(order.get("tx"), **options(order))}
    return answer(await kw.wait(order.get("tx"), order.get("services"), **options(order)))


async def handle(part: keelwright.Part) -> str:
    return await Script(part).run(part.payload)


@asynccontextmanager
async def lifespan(_: Starlette) -> AsyncIterator[None]:
    await pool.open()
    if services := await kw.services():
        await kw.serve(dict.fromkeys(services, handle))
    yield


class Server(uvicorn.Server):
    """Stops as in docs/guides/deploying.md."""

    async def shutdown(self, sockets: Any = None) -> None:
        await kw.drain()
        await asyncio.sleep(int(os.environ.get("KEELWRIGHT_TEST_NOTICE_MS", 0)) / 1000)
        await super().shutdown(sockets)
        await kw.close()


routes = [Route("/ready", ready), Route("/readyz", readyz), Route("/script", script, methods=["POST"]), Route("/client", client, methods=["POST"])]
app = Starlette(routes=routes, lifespan=lifespan, exception_handlers=dict.fromkeys(FAILURES, explain))
app.add_middleware(keelwright.asgi.Middleware, kw=kw)
Server(uvicorn.Config(app, host="127.0.0.1", port=int(sys.argv[1]), log_level="warning")).run()
