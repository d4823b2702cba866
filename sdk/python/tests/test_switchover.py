"""The check by which a lent pool notices that its server is no longer the primary."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from unittest import expectedFailure

import psycopg
from support import COUNT, INSERT, URL, Case, execute

import keelwright

LEASE_AND_MORE = 0.3


def set_read_only(value: str) -> None:
    execute(f"ALTER SYSTEM SET default_transaction_read_only = {value}")
    execute("SELECT pg_reload_conf()")
    while execute("SHOW default_transaction_read_only") != [(value,)]:
        time.sleep(0.01)
    time.sleep(LEASE_AND_MORE)


class Switchover(Case):
    @contextmanager
    def frozen(self) -> Iterator[None]:
        try:
            set_read_only("on")
            yield
        finally:
            set_read_only("off")
            for app in self.vessel, self.billing:  # so that the next test finds them working
                for _ in range(300):
                    with suppress(keelwright.KeelwrightError):
                        app.kw.run(lambda tx, app=app: app.write(tx, "thawed"), read_your_writes=True)  # type: ignore[misc]
                        break
                    time.sleep(0.1)

    def test_a_connection_that_is_in_use_answers_nothing_once_its_server_is_frozen(self) -> None:
        pool = self.vessel.pool
        reader, writer, lone = conns = [pool.getconn() for _ in range(3)]
        for conn in conns:
            self.addCleanup(pool.putconn, conn)
        lone.autocommit = True

        def write_slowly() -> None:
            with keelwright.outside():
                lone.execute("INSERT INTO notes SELECT 'lone' FROM pg_advisory_xact_lock(7)")

        write_slowly()  # the control
        reader.execute(COUNT)
        writer.execute(INSERT, ["open"])
        with ThreadPoolExecutor() as threads, psycopg.connect(URL, autocommit=True) as gate:
            gate.execute("SELECT pg_advisory_lock(7)")
            waiting = threads.submit(write_slowly)
            while not waiting.done() and not execute("SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted"):
                time.sleep(0.01)
            with self.frozen():
                gate.execute("SELECT pg_advisory_unlock(7)")
                for name, use in {"read": lambda: reader.execute(COUNT), "commit": writer.commit, "lone statement": waiting.result}.items():
                    with self.subTest(name), self.assertRaisesRegex(psycopg.OperationalError, "may or may not"):
                        use()

    @expectedFailure  # known bug fix-33104
    def test_a_pipeline_answers_nothing_once_its_server_is_frozen(self) -> None:
        with self.vessel.pool.connection() as conn:
            conn.autocommit = True
            with conn.pipeline(), self.frozen(), self.assertRaises(psycopg.OperationalError):
                conn.execute(COUNT).fetchone()

    def test_a_session_may_make_itself_read_only_and_choose_its_level_late(self) -> None:
        with self.vessel.pool.connection() as conn:
            conn.autocommit = True
            for statement in "SET default_transaction_read_only = on", "BEGIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", COUNT, "COMMIT":
                conn.execute(statement)
                time.sleep(LEASE_AND_MORE)
            self.assertEqual(conn.execute("SHOW default_transaction_read_only").fetchone(), ("on",))
            conn.execute("RESET default_transaction_read_only")

    def test_the_check_keeps_no_notification_back(self) -> None:
        with self.vessel.pool.connection() as conn:
            conn.autocommit = True
            conn.execute("LISTEN jobs")
            for before in lambda: None, conn.commit:  # the second sends nothing but the check
                execute("NOTIFY jobs, 'waiting'")
                time.sleep(LEASE_AND_MORE)
                before()
                began, rescue = time.monotonic(), threading.Timer(10, execute, ["NOTIFY jobs, 'rescue'"])
                rescue.start()
                heard = next(conn.notifies()).payload
                rescue.cancel()
                self.assertEqual(heard, "waiting")
                self.assertLess(time.monotonic() - began, rescue.interval, "it came only with the next")
            conn.execute("UNLISTEN jobs")
