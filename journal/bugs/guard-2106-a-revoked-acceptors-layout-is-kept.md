# guard-2106. Commands and the console keep a revoked acceptor's layout

**Open.** Found by the outside search of the fix for guard-1010. It is at 9d016a19 too.

**How it showed.** A revoked machine's profile was edited to say that another acceptor had been replaced. `add`, run from a copy of the folder from before the revocation, heard that machine first and passed its layout on. The honest acceptor stopped for good, and nothing committed. With only an old admin's profile, `status` and the console called the honest acceptors down.

**Cause.** The admin's client merges each answer's layout for good (`internal/admin/ask.go`). When it learns of a revocation, it drops only that acceptor's view.

**Not yet tried.** Keep each layout with its certificate, and merge again from those that are not revoked. Wait for the profile's own addresses in the first round. Services and clients may have the same gap.

**Test.** `TestACommandForgetsARevokedAcceptorsLayoutOnceItKnowsOfTheRevocation` (`cmd/keelwright`) shows that the layout is kept. It does not run `add`.
