# ops-4102. A `do_connect` listener that used `setdefault` still chose the wrong tenant

**Fixed.** The check of the last fix of lang-1004 found it. That fix also made a listener that appends a fixed option abort every try.

**Cause.** SQLAlchemy ignores `insert=True` for this event. So the library noted the arguments after the listeners, and ran those on their own output.

**Fix.** It takes the first arguments from the engine.

**Test.** The listener in lang-1004's tests now does both.
