# old-6. A service or client on a new machine trusts a revoked acceptor

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** A process starts with a profile from before an acceptor was revoked, and with no saved list. Until an honest acceptor answers, it believes whoever holds the revoked key, who can tell it any outcome.

**Cause.** It knows only its profile's revocations, as the emptied acceptor of [guard-5](guard-5-a-revoked-key-and-a-new-disk.md) does. [The guide to credentials](../../docs/guides/credentials.md) warns of it. No fix has been tried.

**Test.** None yet.
