import flask
from shop import ENGINE_URL, Tally, answer
from sqlalchemy import create_engine
from sqlalchemy.orm import Session

import keelwright
import keelwright.sqlalchemy
import keelwright.wsgi

kw = keelwright.Keelwright()
db = keelwright.sqlalchemy.Database(kw, create_engine(ENGINE_URL, pool_size=16))
app = flask.Flask(__name__)
app.wsgi_app = keelwright.wsgi.Middleware(app.wsgi_app, kw)  # type: ignore[method-assign]


@app.post("/tallies/<name>")
@keelwright.joined(request=flask.request)
def tally(tx: keelwright.Handle, name: str) -> dict[str, int]:
    with Session(db.engine(tx)) as session, session.begin():
        row = session.get(Tally, name) or Tally(name=name, n=0)
        n = row.n = row.n + 1
        session.add(row)
    return answer(n, "fail" in flask.request.args)
