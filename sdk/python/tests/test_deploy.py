"""What docs/guides/deploying.md says of the probe, and of a replica that turns a call away."""

import unittest
from typing import Any
from unittest.mock import patch

import psycopg
from support import Process

import keelwright
import keelwright.wsgi


class Deploying(unittest.TestCase):
    def test_a_replica_is_ready_until_it_drains(self) -> None:
        kw = Process(self).kw
        kw.services()
        kw.ready()
        kw.drain()
        with self.assertRaisesRegex(keelwright.KeelwrightError, "the replica is draining"):
            kw.ready()

    def test_a_replica_is_not_ready_once_its_pool_is_found_to_have_become_read_only(self) -> None:
        app = Process(self, max_size=1)

        def make_read_only(on: bool) -> None:
            with app.pool.connection() as conn:
                conn.execute("SELECT set_config('default_transaction_read_only', %s, false)", [str(on)])

        app.kw.services()
        app.kw.ready()
        with keelwright.outside():
            make_read_only(True)
            self.assertRaisesRegex(keelwright.AbortedError, "read-only pool", app.kw.run, lambda tx: app.write(tx, "refused"))
            self.assertRaisesRegex(keelwright.KeelwrightError, "read-only pool", app.kw.ready)
            make_read_only(False)
        app.kw.ready()

    def test_a_pool_for_another_database_takes_no_ordinary_statement(self) -> None:
        right, wrong = Process(self), Process(self, kwargs={"dbname": "template1"})
        with keelwright.outside():
            with right.pool.connection() as conn:
                conn.execute("SELECT")
            with self.assertRaisesRegex(psycopg.OperationalError, "another server or database"), wrong.pool.connection() as conn:
                conn.execute("SELECT")

    def test_a_caller_may_try_again_for_want_of_an_agent_but_not_of_room(self) -> None:
        kw = self.enterContext(keelwright.Keelwright("/nonexistent/agent.sock"))
        with self.assertRaisesRegex(keelwright.KeelwrightError, "is not ready"):
            kw.ready()
        middleware = keelwright.wsgi.Middleware(lambda *_: self.fail("its handler ran"), kw)
        refusals = []

        def start_response(_: str, headers: list[tuple[str, str]], *__: Any) -> Any:
            refusals.append({name.lower(): value for name, value in headers}["keelwright-refusal"])

        for is_behind in False, True:
            with patch("keelwright._backlog.Backlog.is_excess", return_value=is_behind):
                middleware({"REQUEST_METHOD": "GET", "PATH_INFO": "/", "HTTP_KEELWRIGHT_TICKET": "any"}, start_response)
        self.assertEqual(refusals, ["away", "unavailable"])
