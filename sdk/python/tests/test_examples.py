import os
import subprocess
import sys
import unittest
from pathlib import Path

import psycopg


class Examples(unittest.TestCase):
    def test_the_readme_shows_them_as_they_are(self) -> None:
        for name in "client", "participant":
            self.assertIn(Path(f"examples/{name}.py").read_text(), Path("README.md").read_text())

    def test_the_first_client_books_with_the_first_participant(self) -> None:
        db = self.enterContext(psycopg.connect(os.environ["DATABASE_URL"], autocommit=True))
        db.execute("CREATE TABLE voyages (name text PRIMARY KEY, free int); INSERT INTO voyages VALUES ('rotterdam', 10)")
        participant = self.enterContext(subprocess.Popen([sys.executable, "examples/participant.py"], stdout=subprocess.PIPE))
        self.addCleanup(participant.kill)
        assert participant.stdout
        self.assertEqual(participant.stdout.readline(), b"serving\n")

        def book(*args: str) -> str:
            return subprocess.check_output([sys.executable, "examples/client.py", *args], text=True)

        self.assertEqual(book("order-1", "3"), "booked: 7 slots are left\n")
        self.assertEqual(book("order-1", "3"), "already booked: 7 slots are left\n")
        self.assertEqual(book("order-2", "8"), "not booked: rotterdam has no room for 8\n")
        self.assertEqual(db.execute("SELECT free FROM voyages").fetchall(), [(7,)])
