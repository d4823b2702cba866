# The agent: ids by reference, and the fence in the service

No alternative was timed. The choices rest on reasoning, and on the tests named.

## What Begin hands back

**Problem.** A caller must know the id before anything is sent, and *refused* must mean that nothing
will ever come of it. The SDK is sure of that only while one `Transaction` value has seen every attempt.

**Options.**

- One `Commit` call. If the agent dies before replying, the caller has no id to ask about.
- Begin returns the whole marshalled transaction, and the agent keeps nothing. Any agent can then
  submit it, but for the same reason none can refuse it. Every refusal would become an abort, which
  costs a ballot and disk writes just when the cluster is shedding load; with no majority it would
  be *unknown*; and a misspelt service would be *aborted* rather than *invalid*.
- Begin returns only the id, and the agent keeps the sole copy. Chosen. An agent that lacks the
  copy looks the id up, which settles it, so forgetting is always safe and memory is easy to bound.

**Cost.** A transaction that was begun but not sent when its agent died is aborted, not resumed.
Begin and Submit need the same agent, which a sidecar is. The SDK's `Commit` raises the lock priority
of each retry; work retried through the API starts at the bottom again.

**The switch `copy`** offers the second option to a caller that asks for it. An id alone may have to wait for an acceptor that is
away, and a copy can be submitted by any agent. It stays off for the reasons above. Its cost was not timed.

**Answers are not status codes.** Proxies and gRPC libraries produce `unavailable` by themselves,
also after a request was delivered. So all five answers travel in the reply, and any error is *unknown*.

## Where the fence lives

An agent with a disk of its own could spare services the fence, but could not write it atomically
with their commit: a crash between the two either applies twice or loses a commit. So it is the
service's, and the contract has a fifth endpoint, `/forget`. The agent sends series and epoch as
fields, so that no service parses ids, and 64-bit numbers as text, which JavaScript cannot round.

HTTP weakens two things that a Go store can rely on. A failed prepare may have succeeded; voting no
is still safe, because a coordinator aborts only through phase 1. And calls for one part can overlap,
so `conform` has [cases that the Go suite lacks](agent-records.md); `TestEachFlawIsCaught` shows it catching a commit
that is not atomic.

## Conformance without a reset

The suite's cases each want an empty store. A `/reset` endpoint would be a dangerous thing to ask
people to write, so each case gets random series and keys instead.

## Who may connect

Until `28b0bb78` the API listened on `127.0.0.1:7420` by default, and `--url` took a loopback port. Any process of the machine could then
submit with the agent's credential, or commit and abort a service's parts. Only a warning in the guide stood in the way.

- A default path for a Unix socket. Two agents would collide on it, and an old caller would see only a refused connection.
- A shared secret on loopback. It is a second way to authenticate beside mutual TLS. A process that takes the port first also learns the secret,
  and for `--url` every service would have to check it.
- Refuse a port without mutual TLS, and a `--url` that is no Unix socket. Chosen, since it only removes cases. An old command line fails at once, and says what to change.

`--metrics` stays an open port, and is off for that reason. It gives counts of stuck and lost parts and of the Go runtime, and no transaction's data.

## Browsers

Go's `http.CrossOriginProtection` admits same-origin requests, and a page whose name is rebound to
127.0.0.1 is same-origin. The agent has no pages, so it refuses every request with an `Origin`.

## Checked by hand

- A stock gRPC client (`@grpc/grpc-js`, loading the `.proto`) began, submitted and looked up a
  transaction. The tests use Connect's own gRPC client, to keep grpc-go out of `go.mod`.
- The Python participant on an in-memory database failed 9 cases of the suite. Made to drop its
  held parts at start-up, it failed the example's audit at the first kill of the yard.
- Left running, the TypeScript service's fence was empty 21 s after the tour's one commit.

## A wrong guess in the example's test

To stop a booking between the votes and the outcome, the test first paused one service and waited
for the other three to vote. That failed once coordinators began to ask a slow service before the
rest: the paused one was remembered as slow, so the others were never asked, and the booking rightly
timed out. It now adds a fifth service, new each time, that withholds its vote; so all four have
voted when the victim is killed. The two cases that must pause a real service get a new cluster each.

Those steps also demanded a commit whatever happened, which is more than P3 promises. One of them got
an abort once, with a load average of 140 on 32 cores, and 420 more such steps did not. Its cause was
not kept, but stopping the coordinator just after the kill gives the same: for 20, 50 or 150 ms the
booking committed, and for 400 ms it aborted with the killed service unreachable. A successor asks for
the votes again, and a dead service cannot give its own. The same 400 ms with nobody killed committed.
For a while a step was staged anew, up to twice, if another acceptor had begun a ballot. But that
took the system's own word for the excuse, and so let through an acceptor that takes over and aborts
for no reason. The steps demand a commit at the first try again. On a machine that stops the
coordinator for 400 ms at just that moment they can still fail, and the failure prints the cause.

**Commits.** The choices are in `650813b`. The other options were only argued.
