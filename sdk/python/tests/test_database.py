"""A connection in a transaction is the pool's own, and behaves as psycopg's does or refuses."""

import asyncio
import gc
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from typing import Any
from unittest.mock import patch

import psycopg
import psycopg.rows
import psycopg_pool
from psycopg import sql
from support import COUNT, INSERT, URL, VESSEL, Case, Process, async_process, execute, notes

import keelwright
import keelwright.aio
import keelwright.psycopg
from keelwright import AbortedError, Handle, Transaction

AUTOCOMMIT = {"autocommit": True}


def saying(statement: Any) -> Any:
    return lambda conn: conn.execute(statement)


def value(app: Process, query: Any) -> Any:
    """Returns what a query gives inside a transaction."""
    got = []

    def ask(tx: Transaction) -> None:
        with app.db.connection(tx) as conn:
            got.append(conn.execute(query).fetchall()[0][0])

    app.kw.run(ask, read_your_writes=True)
    return got[-1]


class Starts(Case):
    def test_a_pool_takes_no_ordinary_statement_until_an_agent_has_admitted_its_database(self) -> None:
        with patch("keelwright._agent.START_WAIT", 0.1):
            lost = Process(self, "/no/such.sock")
        self.assertRaisesRegex(keelwright.UsageError, "no agent has answered", lost.write_plainly, "unchecked")
        Process(self).write_plainly("admitted")
        self.assertEqual(notes(), ["admitted"])


class Handles(Case):
    def test_a_thread_joins_through_the_handle(self) -> None:
        threads = self.enterContext(ThreadPoolExecutor())
        self.check_joined(lambda tx: threads.submit(self.vessel.write, tx, "a").result(), ["a"])

    def test_run_in_executor_joins_as_to_thread_does(self) -> None:
        threads = self.enterContext(ThreadPoolExecutor(1))

        async def work(tx: Handle) -> None:
            loop = asyncio.get_running_loop()
            await loop.run_in_executor(None, self.vessel.write, tx, "default")
            await loop.run_in_executor(threads, self.vessel.write, tx, "own")
            await asyncio.to_thread(self.vessel.write, tx, "thread")

        self.check_joined(lambda tx: asyncio.run(work(tx)), ["default", "own", "thread"])
        threads.submit(keelwright.outside()(self.vessel.write_plainly), "next").result()  # the thread's next job
        self.assertIn("next", notes())

    def test_a_batch_cannot_put_one_transactions_statement_in_anothers(self) -> None:
        """A loader runs every caller's lookup in the context of the first. With an ambient pool, all but the first missed their own writes."""

        async def main() -> Any:
            waiting: list[tuple[Handle, asyncio.Future[Any]]] = []

            async def load() -> None:
                found = []
                for tx, answer in waiting:
                    try:
                        async with app.db.connection(tx) as conn:
                            rows = await (await conn.execute("SELECT note FROM notes")).fetchall()
                        found.append((answer, rows))
                    except keelwright.UsageError as refused:
                        answer.set_exception(refused)
                for answer, rows in found:  # only now, or the first could commit before the second had read
                    answer.set_result(rows)

            async def book(tx: keelwright.aio.Transaction, note: str) -> None:
                await app.write(tx, note)
                waiting.append((tx, answer := asyncio.get_running_loop().create_future()))
                if len(waiting) == 2:
                    with keelwright.outside() if shared else nullcontext():
                        await load()
                tx.set_result("seen", str(await answer))

            async with async_process() as app:
                return await asyncio.gather(app.kw.run(lambda tx: book(tx, "a")), app.kw.run(lambda tx: book(tx, "b")), return_exceptions=True)

        shared = False
        for refused in asyncio.run(main()):
            self.assertRegex(str(refused), "belongs to another transaction")
        self.assertEqual(notes(), [])
        shared = True
        self.assertEqual([result.values["seen"] for result in asyncio.run(main())], [b"[('a',)]", b"[('b',)]"])

    def test_a_statement_with_no_handle_aborts_even_if_its_error_is_ignored(self) -> None:
        def function(tx: Transaction) -> None:
            self.vessel.write(tx, "joined")
            with suppress(keelwright.UsageError):
                escape()

        escape: Callable[[], object]
        for escape in lambda: self.vessel.write_plainly("the pool's"), lambda: execute(INSERT, "an ORM's own"):  # noqa: B007
            self.check_aborts(function, r"no handle.*db\.connection\(tx\)")

    def test_it_does_in_a_process_with_no_database_too(self) -> None:
        program = """if True:
            import keelwright, os, psycopg
            conn = psycopg.connect(os.environ["DATABASE_URL"], autocommit=True)
            keelwright.Keelwright().run(lambda _: conn.execute("INSERT INTO notes VALUES ('escaped')"))
        """
        self.assertRegex(subprocess.run([sys.executable, "-B", "-c", program], capture_output=True, text=True).stderr, "AbortedError.*no handle")
        self.assertEqual(notes(), [])

    def test_a_connection_from_before_the_transaction_cannot_escape_it(self) -> None:
        def escape(conn: psycopg.Connection[Any], why: str) -> None:
            def function(_: object) -> None:
                with suppress(keelwright.UsageError):
                    conn.execute(INSERT, ["escaped"])

            with keelwright.outside(), self.assertRaisesRegex(AbortedError, why):
                self.kw.run(function)

        async def main() -> None:
            async with async_process() as app, app.pool.connection() as conn:
                with self.assertRaisesRegex(AbortedError, "no handle"):
                    await app.kw.run(lambda _: conn.execute(INSERT, ["escaped"]))

        with self.vessel.pool.connection() as pooled:
            escape(pooled, "no handle")
        self.check_aborts(lambda tx: escape(self.vessel.open(tx, autocommit=True), "another transaction"), "applied: this handle belongs to another")
        asyncio.run(main())
        self.assertEqual(notes(), [])

    def test_a_cursor_that_is_kept_cannot_reach_the_next_transaction(self) -> None:
        kept = []
        self.kw.run(lambda tx: kept.append(self.vessel.open(tx, autocommit=True).cursor()))

        def function(tx: Transaction) -> None:
            self.vessel.write(tx, "a")
            with self.assertRaisesRegex(psycopg.OperationalError, "closed"):
                kept[0].execute(INSERT, ["b"])

        self.check_joined(function, ["a"])

    def test_work_that_outlives_its_transaction_fails_unless_it_is_outside(self) -> None:
        async def main() -> list[Any]:
            over, tasks = asyncio.Event(), []

            async def later(tx: Handle | None, note: str) -> None:
                await over.wait()
                async with app.db.connection(tx) if tx else app.pool.connection() as conn:
                    await conn.execute(INSERT, [note])

            async def function(tx: keelwright.aio.Transaction) -> None:
                tasks.extend([asyncio.create_task(later(tx, "handle")), asyncio.create_task(later(None, "pool"))])
                with keelwright.outside():
                    tasks.append(asyncio.create_task(later(None, "outside")))

            async with async_process() as app:
                with self.assertRaisesRegex(AbortedError, "wait for it"):
                    await app.kw.run(function)
                over.set()
                return await asyncio.gather(*tasks, return_exceptions=True)

        self.assertEqual([type(result) for result in asyncio.run(main())], [keelwright.EndedError, keelwright.UsageError, type(None)])
        self.assertEqual(notes(), ["outside"])

    def test_a_program_for_the_ambient_pool_fails_at_once_and_says_what_to_change(self) -> None:
        for name in "connect", "connect_async", "connection", "connection_async":
            with self.assertRaisesRegex(ImportError, r"Database\(kw, pool\).*db\.connection\(tx\)"):
                getattr(keelwright.psycopg, name)
        self.assertRaisesRegex(TypeError, "needs the handle", self.vessel.db.connection, self.vessel.pool)

    def test_a_database_that_could_not_join_is_not_made(self) -> None:
        self.assertRaisesRegex(TypeError, "an AsyncConnectionPool", keelwright.psycopg.AsyncDatabase, self.kw, self.vessel.pool)
        self.assertRaisesRegex(keelwright.UsageError, "use one pool", keelwright.psycopg.Database, self.kw, self.billing.pool)
        self.check_aborts(lambda tx: self.billing.write(tx, "a"), "belongs to another Keelwright")


class Connections(Case):
    def test_a_forgotten_commit_aborts_the_transaction(self) -> None:
        self.check_aborts(lambda tx: self.vessel.open(tx).execute(INSERT, ["a"]), "commit it or roll it back")
        self.check_aborts(lambda tx: self.vessel.open(tx).execute(INSERT, ["a"]).connection.close(), "commit it or roll it back")

    def test_a_query_that_is_still_running_aborts_the_transaction(self) -> None:
        threads = self.enterContext(ThreadPoolExecutor())

        def function(tx: Transaction) -> None:
            conn = self.vessel.open(tx, autocommit=True)
            running = threads.submit(conn.execute, "SELECT pg_sleep(1)")
            pid = conn.info.backend_pid
            with keelwright.outside():
                while not execute("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND pid = %s", pid) and not running.done():
                    time.sleep(0.001)

        self.check_aborts(function, "query in progress")

    def test_a_statement_that_is_cancelled_aborts_even_if_that_is_ignored(self) -> None:
        async def main() -> None:
            async def function(tx: keelwright.aio.Transaction) -> None:
                await app.write(tx, "a")
                with suppress(TimeoutError, psycopg.Error):
                    async with app.db.connection(tx) as conn, asyncio.timeout(0.1):
                        await conn.execute("SELECT pg_sleep(1)")

            async with async_process() as app:
                with self.assertRaisesRegex(AbortedError, "interrupted"):
                    await app.kw.run(function)
                await app.kw.run(lambda tx: app.write(tx, "b"), read_your_writes=True)

        asyncio.run(main())
        self.assertEqual(notes(), ["b"])

    def test_psycopgs_interface_gives_what_it_gives_outside(self) -> None:
        def use(conn: psycopg.Connection[Any]) -> list[Any]:
            seen: list[Any] = []
            conn.add_notice_handler(on_notice := lambda notice: seen.append(notice.message_primary))
            cursor = conn.cursor()
            cursor.executemany(INSERT, ([note] for note in "abc"))
            seen += cursor.rowcount, conn.info.transaction_status
            with self.assertRaises(psycopg.ProgrammingError):
                conn.autocommit = True
            with conn.transaction():
                conn.execute(INSERT, ["kept"])
                with conn.transaction("inner") as inner:
                    conn.execute(INSERT, ["undone"])
                    raise psycopg.Rollback(inner)
                with self.assertRaises(psycopg.errors.DivisionByZero), conn.transaction():
                    conn.execute("SELECT 1 / 0")
                self.assertRaises(psycopg.ProgrammingError, conn.commit)
            self.assertRaises(psycopg.ProgrammingError, conn.execute, INSERT, [object()])  # which never reaches the server
            query = sql.SQL("SELECT {} FROM notes WHERE note > {} ORDER BY 1").format(sql.Identifier("note"), sql.Literal("a"))
            seen += list(cursor.execute(query)), [column.name for column in cursor.description or ()], list(conn.cursor().stream(query))
            with conn.cursor("rest", scrollable=True) as rest:
                rest.itersize = 1
                seen += rest.execute(query).fetchone(), list(rest), rest.scroll(0, "absolute"), rest.fetchmany(2), rest.fetchall()
            conn.execute("DO 'BEGIN RAISE NOTICE ''noted''; END'")
            seen += cursor.execute("COMMIT").statusmessage, cursor.description, conn.info.transaction_status
            with self.assertRaises(psycopg.errors.UniqueViolation) as caught:
                conn.execute("INSERT INTO once VALUES (1), (1)")
            seen += caught.exception.diag.constraint_name, conn.info.transaction_status
            conn.commit()  # which rolls back
            seen.append(conn.info.transaction_status)
            conn.remove_notice_handler(on_notice)
            return seen

        execute("CREATE TABLE once (n int UNIQUE)")
        self.addCleanup(execute, "DROP TABLE once")
        with psycopg.connect(URL) as plain:
            want, rows = use(plain), notes()
        execute("DELETE FROM notes")
        self.check_joined(lambda tx: self.assertEqual(use(self.vessel.open(tx)), want), rows)

    def test_a_deferred_constraint_that_fails_aborts_the_transaction(self) -> None:
        def function(tx: Transaction) -> None:
            with suppress(psycopg.Error), self.vessel.db.connection(tx) as conn:
                conn.execute("INSERT INTO once VALUES (1), (1)")
            self.vessel.write(tx, "a")

        execute("CREATE TABLE once (n int UNIQUE INITIALLY DEFERRED)")
        self.addCleanup(execute, "DROP TABLE once")
        self.check_aborts(function, "once_n_key")

    def test_the_asynchronous_interface_does_too(self) -> None:
        async def use(conn: psycopg.AsyncConnection[Any]) -> list[Any]:
            await conn.set_autocommit(True)
            await conn.cursor().executemany(INSERT, [["a"], ["b"]])
            async with conn.transaction(force_rollback=True):
                await conn.execute(INSERT, ["undone"])
                async with conn.cursor("rest") as rest:
                    seen = [row async for row in await rest.execute("SELECT note FROM notes ORDER BY 1")]
            return seen + [row async for row in conn.cursor().stream("SELECT note FROM notes ORDER BY 1")]

        async def main() -> None:
            async def function(tx: keelwright.aio.Transaction) -> None:
                async with app.db.connection(tx) as conn:
                    self.assertEqual(await use(conn), want)

            async with async_process() as app, await psycopg.AsyncConnection.connect(URL) as plain:
                want = await use(plain)
                execute("DELETE FROM notes")
                await app.kw.run(function, read_your_writes=True)

        asyncio.run(main())
        self.assertEqual(notes(), ["a", "b"])

    def test_what_would_reach_the_real_connection_out_of_turn_is_refused(self) -> None:
        def function(tx: Transaction) -> None:
            conn = self.vessel.open(tx)
            uses: list[Any] = [
                lambda: conn.pipeline().__enter__(),
                lambda: conn.cursor().copy("COPY notes FROM STDIN"),
                lambda: psycopg.ClientCursor(conn).execute(INSERT, ["a"]),
                lambda: conn.tpc_begin("a"),
                lambda: next(conn.notifies()),
            ]
            for use in uses:
                self.assertRaisesRegex(psycopg.NotSupportedError, "Keelwright transaction", use)

        self.kw.run(function, read_your_writes=True)
        self.assertEqual(notes(), [])

    def test_a_subclass_of_cursor_is_used_and_its_statements_take_their_turn(self) -> None:
        class Audited(psycopg.ClientCursor[Any]):
            def execute(self, query: Any, params: Any = None, **options: Any) -> Any:
                if query == INSERT:
                    super().execute(INSERT, ["audit"])
                return super().execute(query, params, **options)

        app = Process(self, kwargs={"cursor_factory": Audited})
        self.check_joined(lambda tx: app.write(tx, "a"), ["a", "audit"], app.kw)

    def test_a_connection_goes_back_to_its_pool_as_it_came(self) -> None:
        def state() -> list[Any]:
            with app.pool.connection() as conn:
                return [conn.autocommit, conn.prepare_threshold, conn.info.backend_pid, conn.execute(settings).fetchall()]

        settings = "SELECT name, setting FROM pg_settings WHERE name NOT LIKE 'plpgsql.%'"  # those appear once it is loaded
        app = Process(self, max_size=1)
        before = state()
        self.check_joined(lambda tx: app.write(tx, "a"), ["a"], app.kw)
        self.assertEqual(state(), before)

    def test_transactions_do_not_use_up_the_descriptors(self) -> None:
        before = len(os.listdir("/dev/fd"))
        for _ in range(100):
            self.kw.run(lambda tx: self.vessel.open(tx).close())
        self.assertLess(len(os.listdir("/dev/fd")) - before, 80)

    def test_a_pool_that_is_slow_to_connect_does_not_stop_later_transactions(self) -> None:
        hanging, over = threading.Event(), threading.Event()

        def slow(timeout: float) -> Any:
            if not hanging.is_set():
                hanging.set()
                over.wait()
            return getconn(timeout)

        app = Process(self)
        getconn, app.pool.getconn = app.pool.getconn, slow
        self.enterContext(patch("keelwright.psycopg._overridden", return_value=None))  # slow stands for the pool's own
        self.enterContext(ThreadPoolExecutor(1)).submit(value, app, "SELECT 1")
        self.addCleanup(over.set)
        self.assertTrue(hanging.wait(60))
        self.assertEqual(value(app, "SELECT 2"), 2)

    def test_a_connection_that_comes_too_late_goes_back_unharmed(self) -> None:
        app = Process(self, max_size=1)
        with app.pool.connection() as held:
            self.assertRaises(keelwright.KeelwrightError, app.kw.run, lambda tx: app.write(tx, "a"), timeout=0.5)
            loans = app.kw._link(10).loans
            while not all(loan.over for loan in loans.copy().values()):  # type: ignore[attr-defined]
                time.sleep(0.01)
            pid = held.info.backend_pid
        self.assertEqual(value(app, "SELECT pg_backend_pid()"), pid)

    def test_reading_rows_does_not_hand_the_interpreter_to_another_thread(self) -> None:
        """Under load each handover goes to another core, and a threaded application then collapses."""
        turns: list[None] = []
        done = threading.Event()

        def rival() -> None:
            while not done.wait(0.0001):
                turns.append(None)

        self.addCleanup(sys.setswitchinterval, sys.getswitchinterval())
        self.addCleanup(done.set)
        sys.setswitchinterval(100)  # so that a thread keeps the interpreter until it gives it up
        threading.Thread(target=rival).start()
        with self.vessel.pool.connection() as conn:
            cursor = conn.execute("SELECT generate_series(1, 20000)")
            gc.collect()  # or an earlier test's socket might be closed meanwhile
            before = len(turns)
            cursor.fetchall()
            self.assertEqual(len(turns), before)


class Settings(Case):
    def test_a_pool_joins_and_keeps_its_settings(self) -> None:
        app = Process(self, kwargs={"row_factory": psycopg.rows.dict_row})

        def query(tx: Transaction) -> None:
            with app.db.connection(tx) as conn:
                self.assertEqual(conn.execute(INSERT + " RETURNING note", ["a"]).fetchall(), [{"note": "a"}])
                conn.row_factory = psycopg.rows.tuple_row
            with app.db.connection(tx) as conn:  # the next borrower gets the pool's own
                self.assertEqual(conn.execute(COUNT).fetchall(), [{"count": 1}])

        self.check_joined(query, ["a"], app.kw)

    def test_a_pools_settings_are_obeyed_or_refused(self) -> None:
        query = "SELECT concat_ws(' ', current_schema, current_user, current_setting('timezone'), current_setting('app.region', true))"
        set_up = "SET timezone = 'Asia/Tokyo'; SET ROLE clerk"
        kwargs = {"options": "-c search_path=tenant -c app.region=north", **AUTOCOMMIT}

        async def configure(conn: psycopg.AsyncConnection[Any]) -> None:
            await conn.execute(set_up)

        async def main() -> None:
            async def ask(tx: keelwright.aio.Transaction) -> None:
                async with app.db.connection(tx) as conn:
                    got.append((await (await conn.execute(query)).fetchall())[0][0])

            async with async_process(kwargs=kwargs, configure=configure) as app:
                await app.kw.run(ask)

        execute("CREATE ROLE clerk; CREATE SCHEMA tenant AUTHORIZATION clerk; GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk")
        got = [value(Process(self, kwargs=kwargs, configure=saying(set_up)), query)]
        asyncio.run(main())
        self.assertEqual(got, 2 * ["tenant clerk Asia/Tokyo north"])

        cases: list[tuple[dict[str, Any], str]] = [
            ({"configure": lambda conn: setattr(conn, "isolation_level", psycopg.IsolationLevel.SERIALIZABLE)}, "READ COMMITTED"),
            ({"kwargs": {"options": "-c default_transaction_isolation=serializable"}}, "READ COMMITTED"),
            ({"kwargs": {"dbname": "template1"}}, "another server or database"),
        ]
        for options, message in cases:
            with self.subTest(message):
                app = Process(self, VESSEL, **options)
                self.assertRaisesRegex(AbortedError, message, value, app, query)
                app.kw.close()

    def test_a_transaction_has_what_the_pools_connection_has_after_a_change_to_the_role(self) -> None:
        self.addCleanup(execute, "ALTER ROLE CURRENT_USER RESET app.release")
        apps = []
        for release in "v1", "v2":
            execute(f"ALTER ROLE CURRENT_USER SET app.release = '{release}'")
            apps.append(Process(self, max_size=1))
            apps[-1].pool.wait()
        self.assertEqual([value(app, "SELECT current_setting('app.release')") for app in apps], ["v1", "v2"])

    def test_a_pool_that_cannot_connect_is_not_taken_for_the_agents(self) -> None:
        with self.assertLogs("psycopg.pool"):
            app = Process(self, kwargs={"dbname": "absent"})
            self.assertRaises((AbortedError, keelwright.RefusedError), app.kw.run, lambda tx: app.write(tx, "a"), timeout=1)
            app.pool.close()
        self.assertEqual(notes(), [])

    def test_a_read_only_pool_cannot_write(self) -> None:
        app = Process(self, configure=lambda conn: setattr(conn, "read_only", True))
        self.assertEqual(value(app, "SELECT 1"), 1)
        self.assertRaisesRegex(AbortedError, "read-only", value, app, "CREATE TABLE written ()")

    def test_a_made_up_setting_is_obeyed_however_a_pool_makes_it(self) -> None:
        class Regional(psycopg.Connection[Any]):
            @classmethod
            def connect(cls, *args: Any, **options: Any) -> Any:
                north(conn := super().connect(*args, **options))
                return conn

        def for_each_borrower(*args: Any, **options: Any) -> Any:
            def getconn(timeout: float | None = None) -> Any:
                north(conn := psycopg_pool.ConnectionPool.getconn(pool, timeout))
                return conn

            pool: Any = psycopg_pool.ConnectionPool(*args, **options)
            pool.getconn = getconn
            return pool

        north = saying("""SET "app"."region" = 'north'""")
        execute("CREATE FUNCTION choose(name text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.' || name, 'north', false)$$")
        self.addCleanup(execute, "DROP FUNCTION choose")
        cases: dict[str, dict[str, Any]] = {
            "in configure": {"configure": north},
            "in a batch": {"configure": lambda conn: conn.cursor().executemany("SELECT set_config(%s, %s, false)", [("app.region", "north")])},
            "as it connects": {"connection_class": Regional},
            "by a computed name": {"configure": saying("SELECT set_config('app.' || 'region', 'north', false)")},
            "by a routine": {"configure": saying("SELECT choose('region')")},
        }
        if hasattr(psycopg_pool.ConnectionPool, "check_connection"):  # since 3.2
            cases["in a check"] = {"check": north}
        for name, options in cases.items():
            with self.subTest(name):
                self.assertEqual(value(Process(self, kwargs=AUTOCOMMIT, **options), "SELECT current_setting('app.region', true)"), "north")
        self.assertRaisesRegex(TypeError, "overrides getconn", Process, self, kind=for_each_borrower)

    def test_a_reset_gives_the_pools_value_however_it_is_hidden(self) -> None:
        app = Process(self, kwargs={"options": "-c app.zone=east"})
        self.addCleanup(execute, "DROP FUNCTION zone")
        for reset in [
            "SET LOCAL app.zone TO DEFAULT",
            "PERFORM set_config('app.zone', nullif('', ''), true)",
            "EXECUTE format('SELECT %I(''app.zone'', $1, $2)', 'set_' || 'config') USING NULL::text, true",
            "EXECUTE format('SELECT %I(''app.zone'', %L, %L)', 'set_' || 'config', NULL, true)",
        ]:
            body = f"BEGIN SET LOCAL app.zone = 'west'; {reset}; RETURN current_setting('app.zone'); END"
            execute(f"CREATE OR REPLACE FUNCTION zone() RETURNS text LANGUAGE plpgsql AS $${body}$$")
            with self.subTest(reset):
                self.assertEqual(value(app, "SELECT zone()"), "east")

    def test_a_setting_that_only_another_processs_pool_has_is_null(self) -> None:
        query = "SELECT current_setting('app.desk', true)"
        self.assertEqual(value(Process(self, kwargs={"options": "-c app.desk=front"}), query), "front")
        self.assertIsNone(value(self.vessel, query))
