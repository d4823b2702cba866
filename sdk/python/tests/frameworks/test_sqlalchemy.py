"""SQLAlchemy's own ways of reaching a connection either join or are refused."""

import asyncio
import contextvars
import itertools
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any
from unittest import expectedFailure

from shop import ENGINE_URL, Base, Tally
from sqlalchemy import ForeignKey, NullPool, create_engine, event, insert, select, text
from sqlalchemy.exc import IntegrityError
from sqlalchemy.ext.asyncio import AsyncSession, create_async_engine
from sqlalchemy.orm import Mapped, Session, mapped_column, relationship
from support import Case, execute, notes

import keelwright
import keelwright.aio
import keelwright.sqlalchemy
from keelwright import AbortedError, Transaction

NOTE = text("INSERT INTO notes VALUES (:note)")


class Order(Base):
    __tablename__ = "orders"
    id: Mapped[int] = mapped_column(primary_key=True)
    lines: Mapped[list["Line"]] = relationship(back_populates="order")


class Line(Base):
    __tablename__ = "lines"
    what: Mapped[str] = mapped_column(primary_key=True)
    order_id: Mapped[int] = mapped_column(ForeignKey("orders.id"))
    order: Mapped[Order] = relationship(back_populates="lines")


class Engines(Case):
    def setUp(self) -> None:
        super().setUp()
        execute("CREATE TABLE tallies (name text PRIMARY KEY, n int)")
        self.addCleanup(execute, "DROP TABLE tallies")
        self.engine = create_engine(ENGINE_URL, pool_pre_ping=True)
        self.addCleanup(self.engine.dispose)
        self.kw = self.enterContext(keelwright.Keelwright())
        self.db = keelwright.sqlalchemy.Database(self.kw, self.engine)

    def test_savepoints_batches_and_streamed_results_work(self) -> None:
        def function(tx: Transaction) -> None:
            with Session(self.db.engine(tx)) as session:
                session.execute(insert(Tally), [{"name": name, "n": 1} for name in "abc"])
                with self.assertRaises(IntegrityError), session.begin_nested():
                    session.add(Tally(name="a", n=2))
                session.commit()
                session.add(Tally(name="undone", n=1))
                session.flush()
                session.rollback()
                for name in list(session.scalars(select(Tally.name).execution_options(yield_per=2))):
                    session.execute(NOTE, {"note": name})
                session.commit()

        self.check_joined(function, ["a", "b", "c"])

    def test_an_engine_that_is_derived_from_the_joined_one_joins(self) -> None:
        def function(tx: Transaction) -> None:
            with self.db.engine(tx).execution_options(isolation_level="AUTOCOMMIT").connect() as conn:
                conn.execute(NOTE, {"note": "autocommit"})
                conn.invalidate()
                conn.rollback()
                conn.execute(NOTE, {"note": "reconnected"})
                conn.commit()
                with conn.engine.begin() as other:
                    other.execute(NOTE, {"note": "its engine"})

        self.check_joined(function, ["autocommit", "its engine", "reconnected"])

    def test_the_engines_listeners_are_obeyed(self) -> None:
        def on_connect(driver: Any, _record: object) -> None:
            driver.execute("SET app.region = 'north'")
            driver.commit()

        def function(tx: Transaction) -> None:
            with self.db.engine(tx).begin() as conn:
                conn.execute(text("INSERT INTO notes VALUES (current_setting('app.region') || ' ' || current_setting('app.tenant'))"))

        event.listen(self.engine, "connect", on_connect)
        event.listen(self.engine, "begin", lambda conn: conn.execute(text("SET LOCAL app.tenant = 'acme'")))
        self.check_joined(function, ["north acme"])

    def test_a_pools_listener_that_sets_a_session_up_for_its_caller_is_not_passed_over(self) -> None:
        def on_checkout(driver: Any, record: Any, _proxy: object) -> None:
            out.append(record.info["noted"])
            if tenant.get(""):
                driver.execute(f"SET app.tenant = {tenant.get()}")
                driver.commit()

        def function(tx: Transaction) -> None:
            with self.db.engine(tx).begin() as conn:
                conn.execute(NOTE, {"note": tenant.get("nobody")})
            self.assertEqual(len(out), 1)

        tenant: contextvars.ContextVar[str] = contextvars.ContextVar("tenant")
        out: list[bool] = []
        event.listen(self.engine, "connect", lambda _driver, record: record.info.update(noted=True))
        event.listen(self.engine, "checkout", on_checkout)
        event.listen(self.engine, "checkin", lambda *_: out.pop())
        self.kw.run(function, read_your_writes=True)
        tenant.set("acme")
        self.check_aborts(function, "SET LOCAL")
        self.assertEqual(notes(), ["nobody"])

    def test_a_pool_that_connects_for_each_caller_is_not_passed_over(self) -> None:
        def function(tx: Transaction) -> None:
            with db.engine(tx).begin() as conn:
                conn.execute(text("INSERT INTO notes VALUES (current_setting('app.tenant'))"))

        tenant = contextvars.ContextVar("tenant", default="nobody")
        engine, kw = create_engine(ENGINE_URL, poolclass=NullPool), self.enterContext(keelwright.Keelwright())
        event.listen(engine, "connect", lambda driver, _: driver.execute(f"SET app.tenant = {tenant.get()}").connection.commit())
        db = keelwright.sqlalchemy.Database(kw, engine)
        self.check_joined(function, ["nobody"], kw)
        tenant.set("acme")
        self.check_aborts(function, "SET LOCAL", kw)
        named, kw = create_engine(ENGINE_URL, poolclass=NullPool), self.enterContext(keelwright.Keelwright())
        event.listen(named, "connect", lambda **given: given["dbapi_connection"].execute(f"SET app.tenant = {tenant.get()}").connection.commit(), named=True)
        db = keelwright.sqlalchemy.Database(kw, named)
        self.check_aborts(function, "SET LOCAL", kw)
        own = create_engine(ENGINE_URL, poolclass=type("ByTenant", (NullPool,), {"connect": lambda _: None}))
        self.assertRaisesRegex(TypeError, "its own way to connect", keelwright.sqlalchemy.Database, kw, own)

    def note_by_do_connect(self, name: str) -> None:
        def on_connect(_dialect: object, _record: object, _args: object, parameters: dict[str, Any]) -> None:
            parameters.setdefault("options", f"-c app.tenant={tenant.get()}")
            parameters["options"] += " -c app.added=1"
            parameters.setdefault("password", str(uuid.uuid4()))

        def function(tx: Transaction) -> None:
            tenant.set(name)
            with self.db.engine(tx).begin() as conn:
                conn.execute(text("INSERT INTO notes VALUES (current_setting('app.tenant'))"))

        tenant = contextvars.ContextVar("tenant", default="nobody")
        engine, kw = create_engine(ENGINE_URL, poolclass=NullPool), self.enterContext(keelwright.Keelwright())
        event.listen(engine, "do_connect", on_connect)
        self.db = keelwright.sqlalchemy.Database(kw, engine)
        kw.run(function, read_your_writes=True)

    def test_a_do_connect_listener_that_is_the_same_for_every_caller_works(self) -> None:
        self.note_by_do_connect("nobody")
        self.assertEqual(notes(), ["nobody"])

    def test_a_do_connect_listener_that_depends_on_its_caller_is_not_passed_over(self) -> None:
        self.assertRaisesRegex(AbortedError, "do_connect.*SET LOCAL", self.note_by_do_connect, "acme")
        self.assertEqual(notes(), [])

    def test_a_creator_that_is_called_for_each_caller_is_refused(self) -> None:
        kw = self.enterContext(keelwright.Keelwright())
        engine = create_engine(ENGINE_URL, poolclass=NullPool, creator=lambda: None)
        self.assertRaisesRegex(TypeError, "has a creator", keelwright.sqlalchemy.Database, kw, engine)

    def test_any_plain_engine_is_refused_even_if_its_error_is_ignored(self) -> None:
        def escaping(escape: Any) -> Any:
            def function(tx: Transaction) -> None:
                with self.db.engine(tx).begin() as conn:
                    conn.execute(NOTE, {"note": "joined"})
                with suppress(Exception):
                    escape()

            return function

        with self.engine.execution_options(isolation_level="AUTOCOMMIT").connect() as earlier:
            escapes = [
                lambda: earlier.execute(NOTE, {"note": "escaped"}),
                lambda: Session(self.engine).execute(NOTE, {"note": "escaped"}),
                lambda: self.engine.raw_connection().cursor().execute("INSERT INTO notes VALUES ('escaped'); COMMIT"),
                lambda: create_engine("sqlite://").connect().execute(text("CREATE TABLE escaped (n int)")),
            ]
            for escape in escapes:
                self.check_aborts(escaping(escape), r"no handle.*db\.engine\(tx\)")

    def test_a_thread_with_no_context_can_use_the_engine_only_through_a_handle(self) -> None:
        def write(engine: Any) -> None:
            with Session(engine) as session, session.begin():
                session.execute(NOTE, {"note": "a"})

        @keelwright.joined
        def route(tx: keelwright.Handle, request: object) -> None:
            threads.submit(lambda: write(self.db.engine(tx).execution_options(isolation_level="AUTOCOMMIT"))).result()

        def escaping(tx: Transaction) -> None:
            write(self.db.engine(tx))
            threads.submit(write, self.engine).result()

        threads = self.enterContext(ThreadPoolExecutor(1))
        for _ in range(2):
            self.check_aborts(escaping, "in no request")
            self.assertEqual(self.engine.pool.checkedout(), 0)  # type: ignore[attr-defined]
            self.engine.dispose()
        write(self.engine)  # so that the next borrower's connection is pinged first
        route({"keelwright.admitted": None})
        self.assertEqual(notes(), ["a", "a"])

    def test_an_object_that_a_lost_try_has_saved_is_not_taken_for_stored(self) -> None:
        def book(made: Tally | None, conflicts: int) -> None:
            def function(tx: Transaction) -> None:
                with Session(self.db.engine(tx)) as session, session.begin():
                    session.add(made or Tally(name="made inside", n=1))
                if next(tries) < conflicts:
                    raise keelwright.Conflict

            tries = itertools.count()
            self.kw.run(function, read_your_writes=True)

        book(None, conflicts=1)
        book(stored := Tally(name="stored", n=1), conflicts=0)
        book(stored, conflicts=1)
        stored.n = 2
        for changed in Tally(name="made before", n=1), stored:
            self.assertRaisesRegex(AbortedError, "inside the function", book, changed, conflicts=1)
            self.assertRaises(keelwright.UsageError, Session(self.engine).add, changed)
        self.assertEqual(execute("SELECT * FROM tallies ORDER BY 1"), [("made inside", 1), ("stored", 1)])

    def test_a_change_that_a_lost_try_has_rolled_back_is_not_left_out_of_the_next(self) -> None:
        def function(tx: Transaction) -> None:
            with Session(self.db.engine(tx)) as session, session.begin():
                session.add_all([changed, Tally(name="charge", n=1)])
                if next(tries) == 0:
                    raise keelwright.Conflict

        execute("INSERT INTO tallies VALUES ('order', 1)")
        with Session(self.engine) as earlier:
            changed = earlier.get_one(Tally, "order")
        changed.n, tries = 2, itertools.count()
        self.check_aborts(function, "inside the function")
        self.assertEqual(execute("SELECT * FROM tallies"), [("order", 1)])

    @expectedFailure  # known bug lang-3108
    def test_a_change_that_each_try_makes_again_commits(self) -> None:
        def function(tx: Transaction) -> None:
            changed.n = 3
            with Session(self.db.engine(tx)) as session, session.begin():
                session.add(changed)
                if next(tries) == 0:
                    raise keelwright.Conflict

        execute("INSERT INTO tallies VALUES ('order', 1)")
        with keelwright.outside(), Session(self.engine) as session:
            changed = session.get_one(Tally, "order")
        tries = itertools.count()
        self.kw.run(function, read_your_writes=True)
        self.assertEqual(execute("SELECT * FROM tallies"), [("order", 3)])

    def test_a_child_that_a_lost_try_has_rolled_back_is_not_left_out_of_the_next(self) -> None:
        def function(tx: Transaction) -> None:
            with Session(self.db.engine(tx)) as session, session.begin():
                session.add_all([order, Line(order=order, what="fee")])
                if next(tries) == 0:
                    raise keelwright.Conflict

        execute("CREATE TABLE orders (id int); CREATE TABLE lines (what text, order_id int)")
        self.addCleanup(execute, "DROP TABLE orders, lines")
        with keelwright.outside(), Session(self.engine, expire_on_commit=False) as session, session.begin():
            session.add(order := Order(id=1, lines=[]))
        order.lines.append(Line(what="freight"))
        tries = itertools.count()
        with suppress(AbortedError):
            self.kw.run(function, read_your_writes=True)
            self.assertEqual(execute("SELECT what FROM lines ORDER BY 1"), [("fee",), ("freight",)])

    def test_a_session_that_is_left_open_aborts(self) -> None:
        def function(tx: Transaction) -> None:
            sessions.append(session := Session(self.db.engine(tx)))
            session.execute(NOTE, {"note": "a"})

        sessions: list[Session] = []
        self.check_aborts(function, "commit it or roll it back")
        sessions[0].invalidate()

    def test_an_engine_that_could_not_join_is_refused(self) -> None:
        engines: list[Any] = [self.engine.execution_options(stream_results=True), create_engine("sqlite://"), create_async_engine(ENGINE_URL).sync_engine]
        for engine in engines:
            self.assertRaisesRegex(TypeError, "what create_engine returned", keelwright.sqlalchemy.Database, self.kw, engine)

    def test_an_asynchronous_engine_joins_and_refuses_in_the_same_way(self) -> None:
        async def main() -> None:
            async def function(tx: keelwright.aio.Transaction) -> None:
                async with AsyncSession(db.engine(tx) if joins else engine) as session, session.begin():
                    session.add_all([Tally(name=name, n=1) for name in "ab"])
                    for name in [name async for name in await session.stream_scalars(select(Tally.name))]:
                        await session.execute(NOTE, {"note": name})

            async def note(on: Any) -> None:
                async with on.begin() as conn:
                    await conn.execute(NOTE, {"note": "no ticket"})

            engine = create_async_engine(ENGINE_URL)
            async with keelwright.aio.Keelwright() as kw:
                db, joins = keelwright.sqlalchemy.AsyncDatabase(kw, engine), False
                with self.assertRaisesRegex(AbortedError, "no handle"):
                    await kw.run(function)
                joins = True
                await kw.run(function, read_your_writes=True)

                @keelwright.joined
                async def route(tx: keelwright.Handle, request: object) -> None:
                    await asyncio.create_task(note(db.engine(tx)), context=contextvars.Context())

                await route({"keelwright.admitted": None})
                with self.assertRaisesRegex(keelwright.UsageError, "in no request"):
                    await asyncio.create_task(note(engine), context=contextvars.Context())
            await engine.dispose()

        asyncio.run(main())
        self.assertEqual(notes(), ["a", "b", "no ticket"])
