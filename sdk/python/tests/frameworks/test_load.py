"""Real frameworks, on production servers with several processes, under concurrent transactions of which half abort."""

import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import BILLING, Case, Process, execute, joining, notes

import keelwright

CLIENTS, ORDERS = 8, 160
ENDINGS = "commit", "declined", "commit", "bug"


class Load(Case):
    def gunicorn(self, app: str, workers: int = 2, threads: int = 8) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.check(listener, workers, ["gunicorn", f"--bind=fd://{listener.fileno()}", f"--threads={threads}", "--no-control-socket", f"{app}:app"])

    def uvicorn(self, app: str) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.check(listener, 2, ["uvicorn", f"--fd={listener.fileno()}", f"{app}:app"])

    def check(self, listener: socket.socket, processes: int, server: list[str]) -> None:
        def book(order: int) -> str:
            def function(tx: keelwright.Transaction) -> None:
                desk.write(tx, name)
                first = client.post(f"/tallies/{name}", **joining(tx)).raise_for_status().json()
                # Its failure is ignored. It closes its connection, or one worker that had accepted the first few would serve every order.
                second = client.post(f"/tallies/{name}", params={"fail": 1} if ending == "bug" else {}, headers={"Connection": "close"}, **joining(tx))
                if ending == "declined":
                    raise keelwright.Decline("sold out")
                tx.set_result("counts", f"{first['n']} {second.is_success and second.json()['n']}")
                workers.add(first["pid"])

            name, ending = f"{order:03}", ENDINGS[order % len(ENDINGS)]
            try:
                return desk.kw.run(function, read_your_writes=True).values["counts"].decode()
            except keelwright.AbortedError as error:
                return next((why for why in ("sold out", "a bug after the write") if why in str(error)), str(error))

        execute("CREATE TABLE tallies (name text PRIMARY KEY, n int)")
        self.addCleanup(execute, "DROP TABLE tallies")
        env = os.environ | {"KEELWRIGHT_AGENT": BILLING}
        process = self.enterContext(subprocess.Popen(
            [sys.executable, "-B", "-m", *server, f"--workers={processes}"],
            cwd=Path(__file__).parent, env=env, pass_fds=[listener.fileno()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
        ))
        self.addCleanup(process.terminate)
        desk, client, workers = Process(self, max_size=CLIENTS), self.client(listener.getsockname()[1]), set[int]()

        plain, give_up = list[int](), time.monotonic() + 60
        while len(set(plain)) < processes and time.monotonic() < give_up:  # until each worker has served a request with no ticket
            plain.append(client.post("/tallies/plain", headers={"Connection": "close"}, timeout=60).raise_for_status().json()["pid"])

        with ThreadPoolExecutor(CLIENTS) as clients:
            answers = list(clients.map(book, range(ORDERS)))
        self.assertEqual(answers, ORDERS // 4 * ["1 2", "sold out", "1 2", "a bug after the write"])
        committed = [f"{order:03}" for order in range(0, ORDERS, 2)]
        self.assertEqual(notes(), committed)
        self.assertEqual(execute("SELECT * FROM tallies ORDER BY name"), [*((name, 2) for name in committed), ("plain", len(plain))])
        self.assertEqual(len(workers), processes)

    def test_flask_with_psycopg(self) -> None:
        self.gunicorn("flask_psycopg")

    def test_flask_with_psycopg_votes_while_its_only_thread_serves_another_request(self) -> None:
        self.gunicorn("flask_psycopg", workers=1, threads=1)

    def test_flask_with_sqlalchemy(self) -> None:
        self.gunicorn("flask_orm")

    def test_fastapi_with_psycopg(self) -> None:
        self.uvicorn("fastapi_psycopg")

    def test_fastapi_with_sqlalchemy(self) -> None:
        self.uvicorn("fastapi_orm")
