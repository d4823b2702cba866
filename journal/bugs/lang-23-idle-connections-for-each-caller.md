# lang-23. Settings for each caller used up the proxy's connections

**How it showed.** A hundred callers, each with its own `search_path` or `app.caller`, left a hundred idle connections. At 4,096 the agent refuses more.

**Cause.** Since [record-2](record-2-settings-dropped-in-silence.md), Java and Python keep idle connections by their settings, and never closed any.

**Fix.** They keep 32 kinds, and close the idle ones to make room for another.

**Tests.** "settings for each caller do not use up the connections" (Java and Python).

**Cost.** With more kinds than that, most transactions open a connection to the agent.
