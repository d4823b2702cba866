"""A call of psycopg gives the same result, and leaves the same rows, through a handle as on the pool itself. Otherwise the try aborts."""

import threading
import unittest
from collections.abc import Iterator
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

import psycopg
import psycopg_pool
from psycopg.types.json import Json
from support import INSERT, Case, Process, execute, notes

from keelwright import Transaction


def one_dictionary() -> Iterator[Any]:
    row = {}
    for note in "abc":
        row["note"] = note
        yield row


def one_value_of_each_kind() -> Iterator[Any]:
    buffer, items, document = bytearray(1), [0], {}
    for n in 1, 2:
        buffer[0] = items[0] = document["n"] = n
        yield buffer, memoryview(buffer), items, Json(document)


def broken_off() -> Iterator[Any]:
    yield ["a"]
    raise LookupError


class SameAsPlain(Case):
    def test_a_batch_from_a_generator_has_each_row_as_it_was_yielded(self) -> None:
        def write(connection: Any) -> None:
            with connection as conn, suppress(LookupError):
                conn.cursor().executemany(statement, rows())

        batches = {
            one_dictionary: "INSERT INTO notes VALUES (%(note)s)",
            one_value_of_each_kind: "INSERT INTO notes VALUES (concat(%s::bytea, %s::bytea, %s::int[], %s::json))",
            broken_off: INSERT,
        }
        for rows in batches:
            with self.subTest(statement := batches[rows]):
                execute("DELETE FROM notes")
                write(self.vessel.pool.connection())
                self.assertTrue(want := notes())
                execute("DELETE FROM notes")
                self.check_joined(lambda tx: write(self.vessel.db.connection(tx)), want)

    def test_a_yielded_row_that_cannot_be_copied_aborts(self) -> None:
        def function(tx: Transaction) -> None:
            with self.vessel.db.connection(tx) as conn, suppress(Exception):
                conn.cursor().executemany("INSERT INTO notes VALUES (%(note)s)", iter([{"note": "a", "lock": threading.Lock()}]))

        self.check_aborts(function, "give it a list")

    @unittest.skipUnless(hasattr(psycopg_pool.ConnectionPool, "check_connection"), "this psycopg_pool has no check")
    def test_a_check_that_sets_a_session_up_for_its_caller_is_not_passed_over(self) -> None:
        def check(conn: psycopg.Connection[Any]) -> None:
            if tenant.get(""):
                conn.execute(f"SET app.tenant = {tenant.get()}").connection.commit()

        tenant: ContextVar[str] = ContextVar("tenant")
        app = Process(self, check=check)
        self.check_joined(lambda tx: app.write(tx, "nobody's"), ["nobody's"], app.kw)
        tenant.set("acme")
        self.check_aborts(lambda tx: app.write(tx, "acme's"), "SET LOCAL", app.kw)

    def test_a_pool_with_its_own_way_to_give_out_connections_is_refused(self) -> None:
        for method in "connection", "getconn":
            kind = type("ByTenant", (psycopg_pool.ConnectionPool,), {method: lambda *_: None})
            self.assertRaisesRegex(TypeError, f"overrides {method}", Process, self, kind=kind)
        app = Process(self)
        getconn = app.pool.getconn
        vars(app.pool)["getconn"] = lambda *args: getconn(*args)
        self.check_aborts(lambda tx: app.write(tx, "a"), "overrides getconn", app.kw)
