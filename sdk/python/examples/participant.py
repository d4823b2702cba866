import json, signal
import keelwright, keelwright.psycopg

def reserve(part: keelwright.Part) -> str:
    order = json.loads(part.payload)
    with keelwright.psycopg.connect() as db:
        row = db.execute("UPDATE voyages SET free = free - %(slots)s"
                         " WHERE name = %(voyage)s AND free >= %(slots)s RETURNING free", order).fetchone()
    if row is None:
        raise keelwright.Decline(f"{order['voyage']} has no room for {order['slots']}")
    return f"{row[0]} slots are left"

keelwright.Keelwright().serve({"vessel": reserve})
print("serving", flush=True)
signal.pause()
