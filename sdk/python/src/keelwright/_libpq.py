"""Keeps psycopg without its C extension from collapsing under load.

It then calls libpq through ctypes, dozens of times for each statement, and each call gives up the interpreter's
lock. Once threads queue for that lock, every call hands it to another core, and requests miss their deadlines.
"""

import ctypes
import sys

# These never wait, on the non-blocking connections that psycopg makes.
_INSTANT = """PQstatus PQtransactionStatus PQpipelineStatus PQparameterStatus PQsocket PQisBusy PQnotifies PQresultStatus PQresultErrorField
    PQntuples PQnfields PQfname PQftype PQfmod PQfformat PQgetvalue PQgetisnull PQgetlength PQcmdStatus PQcmdTuples PQclear
    PQsendQuery PQsendQueryParams PQflush PQconsumeInput PQgetResult"""


def keep_the_interpreter_lock() -> None:
    """Has psycopg call those functions without giving up the lock. The names are its private ones, so any that is missing is left alone."""
    bindings = sys.modules.get("psycopg.pq._pq_ctypes")
    if not isinstance(libpq := getattr(bindings, "pq", None), ctypes.CDLL):
        return
    for module in bindings, sys.modules.get("psycopg.pq.pq_ctypes"):  # the second imports a few by name
        for name in _INSTANT.split():
            if (plain := getattr(module, name, None)) and getattr(plain, "argtypes", None):
                setattr(module, name, ctypes.PYFUNCTYPE(plain.restype, *plain.argtypes)((name, libpq)))
