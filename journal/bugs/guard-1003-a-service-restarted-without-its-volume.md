# guard-1003. A service that restarted without its volume got work

**Fixed.**

**How it showed.** The outside search of the guards restarted the example yard on an empty database while its agent ran on. It sold sixteen bays again.

**Cause.** The agent read the identity only every five seconds.

**Fix.** A restart breaks every connection. Each new one must first show the identity, and is asked for the last commit. Other data gets no call, and the agent stops. After an outage, or without that commit, the store is checked as after a failover. It still counts as a store that may go back unannounced, so each commit is confirmed as before.

**Test.** `TestAServiceThatRestartsOnOtherDataIsCheckedBeforeItGetsWork`.

**Cost.** Three calls for each new connection. A service that closes its connection after every reply pays that for each call, and is checked on the connection just before.
