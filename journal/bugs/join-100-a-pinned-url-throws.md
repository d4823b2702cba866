# join-100. In Express, `next` throws if middleware has pinned the parsed URL

Found by a reviewer who attacked the fix of [join-95](join-95-a-rewrite-hid-a-handler.md).

**How it showed.** Middleware deletes `request._parsedUrl`, and defines it again as not configurable. In a joined request its `next` then throws, which can end the process. No package is known to do that.

**Cause.** [join-95](join-95-a-rewrite-hid-a-handler.md)'s fix puts its accessor back, and cannot.

**Fix.** If the accessor cannot be put back, the request goes on, but its work fails with an error that says why (`express.ts`). The same holds for `request.route`.

**Test.** "middleware that defines the parsed URL for good fails its request, and not the process" (`sdk/typescript`).

**Cost.** No joined request commits behind such middleware.

**Attacked** by a tester, on Express 4 and 5. A pinned URL always aborted cleanly, and honest rewrites committed.
