"""Random SQL gives the same results inside a transaction as on the database itself, or else one of the agent's own errors."""

import os
import random
import unittest
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import psycopg
from support import URL, Process

import keelwright

OPTIONS = "-c search_path=north -c TimeZone=Asia/Tokyo -c app.zone=east"
SCRIPTS = int(os.environ.get("KEELWRIGHT_SCRIPTS", 40))
RESET, STATE, *STATEMENTS = [line for line in (Path(__file__).parents[2] / "testdata/random.sql").read_text().splitlines() if not line.startswith("--")]
REFUSALS = ("error 0A000", "error 25000")
ENDS_THE_TRY = ("error 55P03", "error 57P01")  # a lock conflict, and the end of the lease


def perform(seed: int, connection: AbstractContextManager[psycopg.Connection[Any]]) -> list[tuple[str, str]]:
    """Returns each statement of a script, with what came of it."""
    draw, transcript = random.Random(seed), []
    some = draw.sample([sql for sql in STATEMENTS if seed % 4 == 0 or not sql.endswith("refused")], 12)  # so that statements repeat, and get prepared
    with connection as db:
        db.autocommit = draw.random() < 0.5
        for sql in [*draw.choices(some, k=20), "COMMIT"]:
            values: Any = [draw.randint(1, 4)] if "$1" in sql else None
            try:
                cursor = db.execute(sql.replace("$1", "%s"), values, binary=bool(values) and draw.random() < 0.5)
                result = f"{cursor.statusmessage} {cursor.description and cursor.fetchall()}"
            except (psycopg.Error, NotImplementedError, UnicodeError) as error:
                result = f"error {getattr(error, 'sqlstate', None)}"
            transcript.append((sql, result))
    return transcript


def reset(conn: psycopg.Connection[Any]) -> None:
    """A script's SET outlasts it, as on any pool, and each script on the database itself has a new connection."""
    conn.execute("RESET ALL")
    conn.commit()


class RandomSQL(unittest.TestCase):
    def test_random_sql_gives_the_same_results_or_a_clear_error(self) -> None:
        app, db = Process(self, kwargs={"options": OPTIONS}, reset=reset), self.enterContext(psycopg.connect(URL, autocommit=True))
        self.addCleanup(db.execute, "DROP SCHEMA north, south CASCADE")
        alike, tries = 0, list[list[tuple[str, str]]]()

        def attempt(tx: keelwright.Transaction) -> None:
            tries.append(perform(seed, app.db.connection(tx)))

        for seed in range(SCRIPTS):
            db.execute(RESET)
            before = db.execute(STATE).fetchall()
            want, state = perform(seed, psycopg.connect(URL, options=OPTIONS)), db.execute(STATE).fetchall()
            db.execute(RESET)
            tries.clear()
            try:
                app.kw.run(attempt, read_your_writes=True)
            except keelwright.AbortedError:
                state = before
            got = tries[0] if tries else []
            with self.subTest(seed=seed):
                if differs := [i for i, line in enumerate(got) if line != want[i]]:
                    allowed = REFUSALS + (ENDS_THE_TRY if state is before or len(tries) > 1 else ())
                    self.assertIn(got[differs[0]][1], allowed, f"{got[: differs[0] + 1]}, and the database gives {want[differs[0]]}")
                elif len(tries) < 2:  # sequences do not roll back
                    self.assertEqual(db.execute(STATE).fetchall(), state)
                    alike += state is not before
        self.assertGreater(alike, SCRIPTS / 4, "too few scripts committed")
