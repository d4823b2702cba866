import json, os, signal
import keelwright, keelwright.psycopg, psycopg_pool

kw = keelwright.Keelwright()
pool = psycopg_pool.ConnectionPool(os.environ["DATABASE_URL"], open=True)
db = keelwright.psycopg.Database(kw, pool)

def reserve(part: keelwright.Part) -> str:
    order = json.loads(part.payload)
    with db.connection(part) as conn:
        row = conn.execute("UPDATE voyages SET free = free - %(slots)s"
                           " WHERE name = %(voyage)s AND free >= %(slots)s RETURNING free", order).fetchone()
    if row is None:
        raise keelwright.Decline(f"{order['voyage']} has no room for {order['slots']}")
    return f"{row[0]} slots are left"

kw.serve({"vessel": reserve})
print("serving", flush=True)
signal.pause()
