# limit-6. A joined call to a replica without Keelwright is told *aborted*, and its write stays

**Open.** The review of the documents' warnings found it. A rolling deployment of a service's first release with Keelwright is enough.

**Cause.** A joined request differs only in headers, which a plain server ignores.

**What a fix needs.** A form of request that a plain server rejects, in four languages and gRPC. None has been tried. A prefix on the path upsets proxies that route by it, and TypeScript's routes. Node refuses an unknown method before any middleware. A probe may reach another replica. Short of that, success with no receipt could get an error of its own.

**Test.** `TestAnAbortedCallLeavesNothingAtAReplicaWithoutKeelwright`, which is marked.
