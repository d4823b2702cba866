# lang-6002. A library's ticket did not cover its body

**Fixed.** It was a remainder of [limit-15](limit-15-a-used-ticket-at-another-replica.md).

**How it showed.** A proxy sent a call's headers with another body before the call itself. The handler ran for it, unless both ends used `kwhttp`.

**Fix.** Every library seals what it sends, and checks what it receives. [The decision](../sealing-in-the-libraries.md) has the options.

**Tests.** "joining: a ticket is good for no other body, and is not used up by one" in the libraries' conformance suite, between each library and Go in both directions. Also `seal.test.mts`, `test_seal.py` and `aBodyThatWasCheckedAgainstItsTicketReadsAsTheContainerWouldGiveIt`.

**Cost.** Each end hashes the body, and the service holds it in memory. A body of over 64 KiB takes one more exchange with the agent.
