# lang-4002. With Hibernate, a retry erased a committed update or committed half a booking

**Fixed.** The outside search of the clients found it. It is [lang-2002](lang-2002-an-object-of-a-lost-try.md) in Java.

**Cause.** An entity was loaded before `run`. A lost try's flush raised its version and renewed its collection's snapshot. The next try then passed the check of the version against a rival's commit, or sent no insert.

**Fix.** The library cannot see entities. So `run` does not repeat a function that has used Hibernate or EclipseLink, unless the application says that it keeps none across tries.

**Test.** `aFunctionThatMayHaveKeptAnEntityIsNotCalledAgain`.

**Cost.** Until it says so, a conflict, a pause or a moved slot aborts such a call.
