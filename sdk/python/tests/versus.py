"""The service of verify/versus."""

import os
import re

import flask
import psycopg_pool

import keelwright
import keelwright.psycopg
import keelwright.wsgi

TAKE, RECORD = (re.sub(r"\$\d", "%s", os.environ[name]) for name in ("TAKE", "RECORD"))

kw = keelwright.Keelwright()
pool = psycopg_pool.ConnectionPool(os.environ["KEELWRIGHT_TEST_DATABASE"], open=True, max_size=int(os.environ["CONNECTIONS"]))
db = keelwright.psycopg.Database(kw, pool)
app = flask.Flask(__name__)
app.wsgi_app = keelwright.wsgi.Middleware(app.wsgi_app, kw)  # type: ignore[method-assign]


def book(tx: keelwright.Handle, payload: bytes) -> None:
    booking, item = map(int, payload.split())
    with db.connection(tx) as conn:
        if not conn.execute(TAKE, [item]).rowcount:
            raise keelwright.Decline("sold out")
        conn.execute(RECORD, [booking, item])


@app.post("/book")
@keelwright.joined(request=flask.request)
def joined(tx: keelwright.Handle) -> str:
    book(tx, flask.request.get_data())
    return ""


kw.serve(dict.fromkeys(kw.services(), lambda part: book(part, part.payload)))
