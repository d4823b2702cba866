"""The participant's side of sdk/participant-http.md, on SQLite, with only the standard library.

A service supplies a handler with three methods. Each is given the payload, parsed as JSON:

    key(change)                  names what the change locks
    check(db, service, change)   raises Decline if it cannot be made
    apply(db, service, change)   makes it, and must not fail after check has passed

Each call from the agent is one SQLite transaction, synced before it is answered. They run one at a
time, so there is no need to lock a part's row, as there is in a database with many writers. Only
check runs beside them, on a connection of its own, so that one which hangs cannot keep out /recover.
"""

import base64
import contextlib
import http.server
import json
import os
import signal
import socketserver
import sqlite3
import sys
import threading
import time

SCHEMA = """
CREATE TABLE IF NOT EXISTS parts (
    tx TEXT, service TEXT, series TEXT, epoch INTEGER, state TEXT NOT NULL,
    roster TEXT, promised TEXT DEFAULT '', accepted TEXT DEFAULT '', key TEXT, change TEXT,
    PRIMARY KEY (tx, service));
CREATE UNIQUE INDEX IF NOT EXISTS locks ON parts (service, key) WHERE state = 'held';
CREATE INDEX IF NOT EXISTS parts_by_epoch ON parts (series, epoch);
CREATE TABLE IF NOT EXISTS floors (series TEXT PRIMARY KEY, epoch INTEGER);
CREATE TABLE IF NOT EXISTS receipts (tx TEXT, service TEXT, since REAL, PRIMARY KEY (tx, service));
CREATE INDEX IF NOT EXISTS receipts_by_age ON receipts (since);
CREATE TABLE IF NOT EXISTS store (identity TEXT NOT NULL);
"""
PART = "tx = :tx AND service = :service"
RETENTION = 3600  # the cluster's, in seconds


class Decline(Exception):
    """Votes no, and gives the client the reason."""


class Participant:
    def __init__(self, path, handler, schema):
        self.path = path
        self.handler = handler
        self.checking = set()  # the locks of parts that are not yet held
        self.mutex = threading.Lock()
        self.db = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        self.db.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;" + SCHEMA + schema)
        # After a crash SQLite may recover a transaction that was written and not yet synced, and
        # we would answer for it without writing again. A checkpoint syncs it.
        self.db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        self.endpoints = {
            "/commit": self.commit,
            "/abort": self.abort,
            "/recover": self.recover,
            "/state": lambda part: {"state": "committed" if self.exists(f"receipts WHERE {PART}", part) else self.state(part)},
            "/held": self.held,
            "/forget": self.forget,
            "/identity": self.identity,
        }

    @contextlib.contextmanager
    def transaction(self):
        with self.mutex, self.db:  # commits, or rolls back after an exception
            self.db.execute("BEGIN IMMEDIATE")
            yield

    def call(self, endpoint, request):
        if endpoint == "/prepare":
            return self.prepare(request)
        with self.transaction():
            return self.endpoints[endpoint](request) or {}

    def exists(self, rows, arguments):
        return self.db.execute(f"SELECT 1 FROM {rows}", arguments).fetchone() is not None

    def state(self, part):
        if row := self.db.execute(f"SELECT state FROM parts WHERE {PART}", part).fetchone():
            return row[0]
        return "forgotten" if self.exists("floors WHERE series = :series AND epoch > :epoch", part) else "new"

    def earlier_vote(self, part):
        state = self.state(part)
        return None if state == "new" else {"vote": "prepared" if state in ("held", "committed") else state}

    def prepare(self, part):
        with self.transaction():
            if vote := self.earlier_vote(part):
                return vote
            change = json.loads(base64.b64decode(part["payload"]))
            row = {**part, "key": self.handler.key(change), "change": json.dumps(change)}
            lock = (row["service"], row["key"])
            if lock in self.checking or self.exists("parts WHERE state = 'held' AND service = :service AND key = :key", row):
                return {"vote": "conflict"}
            self.checking.add(lock)
        try:
            with contextlib.closing(sqlite3.connect(self.path)) as reader:
                self.handler.check(reader, part["service"], change)
            with self.transaction():
                if vote := self.earlier_vote(part):  # it may have been vetoed or forgotten meanwhile
                    return vote
                self.db.execute(
                    "INSERT INTO parts (tx, service, series, epoch, state, roster, key, change)"
                    " VALUES (:tx, :service, :series, :epoch, 'held', :roster, :key, :change)",
                    row,
                )
                return {"vote": "prepared"}
        except Decline as reason:
            return {"vote": "declined", "reason": str(reason)}
        finally:
            self.checking.discard(lock)

    def commit(self, part):
        state = self.state(part)
        if state != "held":
            return {"state": state if state in ("committed", "forgotten") else "lost"}
        (change,) = self.db.execute(f"SELECT change FROM parts WHERE {PART}", part).fetchone()
        self.handler.apply(self.db, part["service"], json.loads(change))
        self.db.execute(f"UPDATE parts SET state = 'committed', change = NULL WHERE {PART}", part)
        return {"state": "committed"}

    def abort(self, part):
        self.db.execute(f"UPDATE parts SET state = 'vetoed', change = NULL WHERE {PART} AND state = 'held'", part)

    def recover(self, part):
        state = self.state(part)
        if state == "new":
            self.db.execute(
                "INSERT INTO parts (tx, service, series, epoch, state) VALUES (:tx, :service, :series, :epoch, 'vetoed')",
                part,
            )
            return {"state": "vetoed"}
        if state != "held":
            return {"state": state}
        self.db.execute(
            f"UPDATE parts SET promised = max(promised, :promised), accepted = max(accepted, :accepted) WHERE {PART}",
            part,
        )
        row = self.db.execute(f"SELECT state, roster, promised, accepted FROM parts WHERE {PART}", part).fetchone()
        return dict(zip(("state", "roster", "promised", "accepted"), row))

    def held(self, _):
        rows = self.db.execute("SELECT tx, service FROM parts WHERE state = 'held'")
        return {"held": [{"tx": tx, "service": service} for tx, service in rows]}

    def forget(self, request):
        for floor in request["floors"]:
            self.db.execute(
                "INSERT INTO floors VALUES (:series, :epoch)"
                " ON CONFLICT (series) DO UPDATE SET epoch = max(epoch, excluded.epoch)",
                floor,
            )
            below = "FROM parts WHERE series = :series AND epoch < :epoch"
            self.db.execute(f"INSERT INTO receipts SELECT tx, service, :now {below} AND state = 'committed'", {**floor, "now": time.time()})
            self.db.execute(f"DELETE {below} AND state != 'held'", floor)
        self.db.execute("DELETE FROM receipts WHERE since < ?", [time.time() - RETENTION])

    def identity(self, request):
        self.db.execute("INSERT INTO store SELECT :fresh WHERE NOT EXISTS (SELECT 1 FROM store)", request)
        return {"identity": self.db.execute("SELECT identity FROM store").fetchone()[0]}

    def serve(self, socket):
        """Answers on a Unix socket, which neither a browser nor another user can reach."""
        os.umask(0o077)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(socket)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        server = Server(socket, Request)
        server.participant = self
        server.serve_forever()


class Server(socketserver.ThreadingUnixStreamServer):
    daemon_threads = True
    request_queue_size = 128  # as many connections as the agent opens


class Request(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        try:
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            status, body = 200, json.dumps(self.server.participant.call(self.path, request)).encode()
        except Exception as error:
            status, body = 500, repr(error).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass  # the agent logs the calls that fail
