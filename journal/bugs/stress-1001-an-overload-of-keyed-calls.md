# stress-1001. With many clients, an overload of keyed calls stops nearly all commits

**Open.** Found by the outside search under stress.

**How it showed.** Two hundred clients offered 10,000 keyed calls a second to a cluster on two cores. Commits fell to almost none, refusals took up to 30 s, and calls still failed 20 s after the burst. Without keys, about 4,000 a second committed. No answer was wrong.

**Cause.** A key's reservation, like a step, passes no limit that clients share, and each client begins by allowing 1,024 tries. Every keyed call that fails then asks the key's service about earlier tries, with no limit or deadline, so a refusal sheds no load.

**Tried.** Without that question, commits still collapsed. With a gate of 16 tries as well, 1,500 a second committed, but recovery stayed slow. A limit that clients share, at the relay or the service, has not been tried.

**Test.** `TestAnOverloadOfKeyedCallsIsAnsweredInTime` (`keelwrighttest`) overloads a slow store, and about 1,100 of 1,600 calls have no answer after six seconds. It shows the late refusals only, since the collapse takes whole cores.
