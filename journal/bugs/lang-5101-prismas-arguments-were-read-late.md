# lang-5101. Prisma's arguments were read a turn late

**Fixed.** The check of the fix of [lang-5012](lang-5012-a-shared-prisma-batch-escapes.md) found it. That fix caused it, and it was never released.

**How it showed.** A program that emptied its buffer after `createMany(…).then(…)`, and awaited everything, committed none of its two rows.

**Cause.** The fix held each operation back before Prisma had read its arguments.

**Fix.** It was undone, since lang-5012 takes a use that the library's page forbids, and this took none.

**Test.** "Prisma's arguments are read when an operation begins" (`sdk/typescript/tests/frameworks.test.mts`).
