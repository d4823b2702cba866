from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import psycopg_pool
from fastapi import FastAPI, Request
from shop import POOL, READ, URL, WRITE, answer

import keelwright
import keelwright.aio
import keelwright.asgi
import keelwright.psycopg

kw = keelwright.aio.Keelwright()
pool = psycopg_pool.AsyncConnectionPool(URL, open=False, **POOL)
db = keelwright.psycopg.AsyncDatabase(kw, pool)


@asynccontextmanager
async def lifespan(_: FastAPI) -> AsyncIterator[None]:
    async with pool, kw:
        yield


app = FastAPI(lifespan=lifespan)
app.add_middleware(keelwright.asgi.Middleware, kw=kw)


@app.post("/tallies/{name}")
@keelwright.joined
async def tally(tx: keelwright.Handle, request: Request, name: str, fail: bool = False) -> dict[str, int]:
    async with db.connection(tx) as conn:
        n = 1 + (await (await conn.execute(READ, [name])).fetchone() or [0])[0]
        await conn.execute(WRITE, [name, n])
    return answer(n, fail)
