# core-1003. `Exec` refuses a payload of `MaxPayloadBytes`

**Open.** Found by the outside search of the core. `TestAPayloadOfTheLargestSizeCommits` (`keelwrighttest`) shows it.

**How it showed.** It gives `ErrInvalid` for a payload that `Commit` and `Step` take.

**Cause.** The encoded instruction is held to the payload's limit, and it has flags, a slot and a key's record too.

**Not yet tried.** Let an instruction be longer by its header. Acceptors of `9d016a19` refuse such a message, so that needs a new version of the messages.
It would also have to be used only once every acceptor and service reads it, since a payload that one of them cannot decode would wait where it is now refused at once. That was too much to risk for a refusal that applies nothing.
