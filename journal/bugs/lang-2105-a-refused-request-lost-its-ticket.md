# lang-2105. A WSGI request that was repeated after a refusal ran as an ordinary one

**Fixed.** The check of the libraries' fixes found it. Its write outlasted the abort.

**Cause.** The middleware removed the ticket before the request was admitted.

**Fix.** It removes it afterwards.

**Test.** `test_a_request_that_is_repeated_after_a_refusal_does_not_pass_for_an_ordinary_one`.

**Cost.** None.
