"""participant.py with the test handler of `keelwright conform`. Usage: conformance.py SOCKET DATABASE"""

import sys
import time

from participant import Decline, Participant


class Counter:
    def key(self, change):
        return change["key"]

    def check(self, db, service, change):
        time.sleep(change["stall"] / 1000)
        if change["then"] == "decline":
            raise Decline("as asked")
        if change["then"] == "fail":
            raise RuntimeError("as asked")

    def apply(self, db, service, change):
        db.execute("INSERT INTO counts VALUES (?, ?)", (service, change["key"]))


def count(request):
    rows = counter.db.execute("SELECT count(*) FROM counts WHERE service = :service AND key = :key", request)
    return {"count": rows.fetchone()[0]}


socket, database = sys.argv[1:]
counter = Participant(database, Counter(), "CREATE TABLE IF NOT EXISTS counts (service TEXT, key TEXT);")
counter.endpoints["/count"] = count
counter.serve(socket)
