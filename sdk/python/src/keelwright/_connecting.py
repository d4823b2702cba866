"""A NullPool connects for each caller, so how it connects may depend on the caller, as when that chooses a tenant.

A transaction's connection is made before its handler runs. So the do_connect listeners are asked again in the handler's context,
and must choose the same.
"""

import inspect
from typing import Any

from sqlalchemy import Engine, event

from ._errors import UsageError

_CHOSEN = "keelwright.chosen"  # in a connection's info: the driver's arguments, as the listeners left them

REMEDY = "a transaction's connection is made before its handler runs: choose a tenant with SET LOCAL, or use a QueuePool if every caller gets the same"


def watch(engine: Engine) -> None:
    event.listen(engine, "do_connect", _note_given)
    event.listen(engine, "connect", note_chosen, insert=True)


def _note_given(_dialect: object, record: Any, args: list[Any], named: dict[str, Any]) -> None:
    record.info[_CHOSEN] = args, named


def note_chosen(_conn: object, record: Any) -> None:
    """Copies them, since some versions of SQLAlchemy let the next connection's listeners change the same objects."""
    if _CHOSEN in record.info:
        args, named = record.info[_CHOSEN]
        record.info[_CHOSEN] = list(args), dict(named)


def check(engine: Engine, record: Any) -> None:
    """Raises unless the caller would have been given a connection like the one that the record's info describes."""
    listeners = [listener for listener in engine.dialect.dispatch.do_connect if listener is not _note_given]
    if not listeners:
        return
    if _CHOSEN in record.info:
        args = list(engine.dialect.create_connect_args(engine.url)[0])
        named = dict(inspect.getclosurevars(engine.pool._creator).nonlocals["cparams"])  # with connect_args. No listener can be sure to come first
        for listener in listeners:
            if (own := listener(engine.dialect, record, args, named)) is not None:
                own.close()
                break
        else:
            chosen_args, chosen = record.info[_CHOSEN]
            if args == chosen_args and named | {"password": None} == chosen | {"password": None}:  # a token may be new each time
                return
    raise UsageError(f"a do_connect listener of this NullPool connects by itself, or in another way for this caller, and {REMEDY}")
