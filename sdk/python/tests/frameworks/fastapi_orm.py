from fastapi import FastAPI, Request
from shop import ENGINE_URL, Tally, answer
from sqlalchemy.ext.asyncio import AsyncSession, create_async_engine

import keelwright
import keelwright.aio
import keelwright.asgi
import keelwright.sqlalchemy

kw = keelwright.aio.Keelwright()
db = keelwright.sqlalchemy.AsyncDatabase(kw, create_async_engine(ENGINE_URL, pool_size=16))
app = FastAPI()
app.add_middleware(keelwright.asgi.Middleware, kw=kw)


@app.post("/tallies/{name}")
@keelwright.joined
async def tally(tx: keelwright.Handle, request: Request, name: str, fail: bool = False) -> dict[str, int]:
    async with AsyncSession(db.engine(tx)) as session, session.begin():
        row = await session.get(Tally, name) or Tally(name=name, n=0)
        n = row.n = row.n + 1
        session.add(row)
    return answer(n, fail)
