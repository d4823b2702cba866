# The marks of an acceptor that returns

Acceptors tell each other all their marks when they connect. The trace of [seed 23062000478](test-runs.md) showed two faults in that.

## Shortened marks undid part of a word

An acceptor sent its marks before the peer's `Hello`, so it shortened what each had given up to the 90 bytes that `28b0bb78` can read. The lost commit's series was at byte 141.
The others' boards dropped three superseded marks, and got them back in the short form. A process passes over only what every mark has given up, so it looked for that commit again.
We had suspected the quick restarts, but every mark had the series when it was posted.

The long marks are now sent again, whole, once the peer has said that it can read them (`TestAnAcceptorThatReturnsIsToldAllThatAWordGaveUp`). With only this change the seed passes, though any new message also changes its draws.
For about a round trip the short form is still alone, so the stop is rarer and not impossible. To send nothing before the `Hello` would close that, but would let a peer learn of a mark later than it does today.

## Old marks displaced the latest

A board keeps four marks in each state of writers that are not connected, in the order in which it heard of them. An acceptor that has been away for a few deployments has marks that the others have dropped, and they took those for the latest.
Four of them pushed out the serving mark of a service that was down. A backup has all the old marks, so by reading it could then be served with no operator's word. We showed the loss of the mark at one acceptor, and not the whole story.

A board now keeps up to 256 serving marks, and is cut to four only when a connected writer's serving mark has changed (`TestTheOldMarksOfAnAcceptorThatReturnsDoNotDisplaceTheLatest`). It only ever keeps more serving marks than before.
256 old ones could still displace the latest, and superseded marks are displaced as before. A cure needs an order in the marks, which is a new format.

With both changes, 75 seeds passed: 25 each from 2062100000, 3062100000 and 23062000460. Neither change has a planted bug yet.

## What else was read

Retractions, the pace of lookups, the notices of a pause, the swamped link and a host's shared limit were read, and not run. We found no wrong answer in them, and nothing sent before its sync.
A retraction counts only while its service has a session, and is forgotten with its credential's account, so it does not outlive the process that made it unless a replica stays.
