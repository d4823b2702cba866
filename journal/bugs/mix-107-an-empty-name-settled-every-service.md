# mix-107. An empty name had `keelwright lost` settle every service

**Fixed.**

**How it showed.** `keelwright lost "$service"` asked every store if the variable was not set. With `--settle-all` it would have settled all their lists, which cannot be undone.

**Cause.** The empty name stands for all services in `keelwright key`, which shares that code.

**Fix.** A command's one argument may not be empty.

**Test.** `TestARepairedKeyKnowsItsRequest`.

**Cost.** Nothing.
