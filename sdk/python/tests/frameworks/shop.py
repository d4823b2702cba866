"""What the four applications share. Each counts its calls for an order, by a read and then a write, and declines some after the write."""

import os
from typing import Any

from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column

URL = os.environ["DATABASE_URL"]
ENGINE_URL = "postgresql+psycopg://" + URL.partition("://")[2]
POOL: dict[str, Any] = {"min_size": 2, "max_size": 16}
READ = "SELECT n FROM tallies WHERE name = %s"
WRITE = "INSERT INTO tallies VALUES (%s, %s) ON CONFLICT (name) DO UPDATE SET n = excluded.n"


class Base(DeclarativeBase):
    pass


class Tally(Base):
    __tablename__ = "tallies"
    name: Mapped[str] = mapped_column(primary_key=True)
    n: Mapped[int]


def answer(n: int, fail: bool) -> dict[str, int]:
    if fail:
        raise RuntimeError("a bug after the write")
    return {"n": n, "pid": os.getpid()}
