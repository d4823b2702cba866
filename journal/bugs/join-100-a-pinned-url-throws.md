# join-100. In Express, `next` throws if middleware has pinned the parsed URL

**How it shows.** Middleware deletes `request._parsedUrl`, and defines it again as not configurable. In a joined request its `next` then throws, which can end the process. No package is known to do that.

**Cause.** [join-95](join-95-a-rewrite-hid-a-handler.md)'s fix puts its accessor back, and cannot.

**Still open.** No fix has been tried. It should fail the request's work, and not throw.

**Test.** "middleware may delete the parsed URL and define it for good" (`sdk/typescript`) is expected to fail.
