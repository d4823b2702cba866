# old-14. A joined call from Java with `Expect: 100-continue` hung once

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** One joined call from Java's `HttpClient` hung. It had `Expect: 100-continue`, and was upgrading to HTTP/2. Without Keelwright, Tomcat answers such a request with 413. [That search](../features-together.md) did not trace it.

**Test.** None yet.
