"""Work joins, is outside or is refused, as the table says that all four languages share."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from contextvars import Context, copy_context
from pathlib import Path
from typing import TypeAlias

from support import execute, joining
from test_boundary import Routes

import keelwright
from keelwright import AbortedError, Decline, Handle, KeelwrightError, Transaction

Work: TypeAlias = Callable[[Handle | None], object]

# For a try that declines and one that does not: whether the work was done, whether the try committed, and how many rows the work has left.
WORDS = {
    ((True, False, 0), (True, True, 1)): "joins",
    ((True, False, 1), (True, True, 1)): "outside",
    ((False, False, 0), (False, False, 0)): "aborts",
    ((False, False, 0), (False, True, 0)): "refused",
}


class Places(Routes):
    maxDiff = None

    def attempt(self, route: Handle, place: str, work: Work, declines: bool) -> tuple[bool, bool, int]:
        done = committed = False

        def function(tx: Transaction) -> None:
            nonlocal done
            self.vessel.write(tx, "own")
            with suppress(KeelwrightError), ThreadPoolExecutor() as threads:
                places: dict[str, Callable[[], object]] = {
                    "function": lambda: work(tx),
                    "task": lambda: threads.submit(copy_context().run, work, tx).result(),
                    "route": lambda: work(route),
                    "worker": lambda: request.run(work, None),
                    "outside": keelwright.outside()(lambda: work(None)),
                    "ended": lambda: ended[0][0].run(work, ended[0][1]),
                    "none": lambda: Context().run(work, None),
                }
                places[place]()
                done = True
            if declines:
                raise Decline("no")

        request, ended = copy_context(), list[tuple[Context, Handle]]()
        self.kw.run(lambda tx: ended.append((copy_context(), tx)))
        with suppress(AbortedError):
            self.kw.run(function, read_your_writes=True)
            committed = True
        return done, committed, len(execute("DELETE FROM notes WHERE note = 'invoice' RETURNING 1"))

    def test_work_does_as_the_table_says(self) -> None:
        def serve(route: Handle) -> None:
            for place in want:
                seen = [(self.attempt(route, place, work, declines=True), self.attempt(route, place, work, declines=False)) for work in works]
                got[place] = [WORDS.get(each, str(each)) for each in seen]

        rows = [line.split() for line in (Path(__file__).parents[2] / "testdata/places.txt").read_text().splitlines() if line[0] != "#"]
        want, got = {row[0]: row[1:4] for row in rows}, dict[str, list[str]]()
        charges = self.serve_wsgi(self.wsgi(self.charge))
        works: list[Work] = [
            lambda tx: self.vessel.write(tx, "invoice") if tx else self.vessel.write_plainly("invoice"),
            lambda tx: charges.get("/", **(joining(tx) if tx else {})),
            lambda _: self.kw.run(lambda tx: charges.get("/", **joining(tx)), read_your_writes=True),
        ]
        self.serve_wsgi(self.wsgi(serve)).get("/", timeout=120).raise_for_status()
        self.assertEqual(got, want)
