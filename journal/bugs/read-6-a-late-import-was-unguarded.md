# read-6. A handler that was the first to import psycopg wrote unguarded

**Fixed.** The design review found it. In a process with no `Database`, such a write outlasted its abort.

**Cause.** The guard was installed only if psycopg had been imported.

**Fix.** Making a `Keelwright` imports psycopg, if that is installed, and guards it.

**Test.** `test_a_handler_that_is_the_first_to_import_psycopg_is_refused_too`.

**Cost.** That import.
