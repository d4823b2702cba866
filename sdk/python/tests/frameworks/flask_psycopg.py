import flask
import psycopg_pool
from shop import POOL, READ, URL, WRITE, answer

import keelwright
import keelwright.psycopg
import keelwright.wsgi

kw = keelwright.Keelwright()
db = keelwright.psycopg.Database(kw, psycopg_pool.ConnectionPool(URL, open=True, **POOL))
app = flask.Flask(__name__)
app.wsgi_app = keelwright.wsgi.Middleware(app.wsgi_app, kw)  # type: ignore[method-assign]


@app.post("/tallies/<name>")
@keelwright.joined(request=flask.request)
def tally(tx: keelwright.Handle, name: str) -> dict[str, int]:
    with db.connection(tx) as conn:
        n = 1 + (conn.execute(READ, [name]).fetchone() or [0])[0]
        conn.execute(WRITE, [name, n])
    return answer(n, "fail" in flask.request.args)
