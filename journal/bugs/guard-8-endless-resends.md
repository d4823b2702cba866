# guard-8. One client could have an acceptor resend to it without end

**How it showed.** 200 sessions acknowledged packets but not the messages in them. For 0.9 MiB of acknowledgements they were sent 546 MiB.

**Cause.** Such an acknowledgement marks the segments lost, and they were resent at once. No account was charged.

**Fix.** Each account has a budget of resends, which time and acknowledged segments refill (`internal/transport/account.go`). Probes are free.

**Test.** `TestACredentialCannotMakeEveryTurnResendToIt` (`internal/node`).

**Cost.** A credential whose links lose over four packets in five is resent only about 2,000 more a second.

**Tried first.** A bound for each turn. It did not help, since the next turn begins at once.
