# Sealing a call's body in the libraries

## The problem

Only `kwhttp` made a ticket cover its body, and only `kwhttp` checked that. Whoever saw a call's headers on the way to or from a library could send them first with another body, and read the reply under the real client's name.

## Who hashes

The body could go to the agent, but a line has at most 6 MiB and every byte would be copied twice more. So the library hashes, and the agent compares. A `call` has its body's seal, and a `join` has both the header and the seal of what arrived.
The seal and the ticket are those of `kwhttp`, so no header changed, and a service of `3970b333` still accepts such a call. The agent's protocol is now version 3, so that a library which checks nothing is refused and not trusted.

## When the body is read

| option | why not, or why |
| --- | --- |
| Join, and then check the body before the handler | A forged body would use the ticket up, and abort the real call's try. |
| Always read first | Anybody could claim a length in a header, and have that much kept in memory, past the framework's own limit. |
| Always ask the agent first | One more exchange and signature for every call. |
| Read up to 64 KiB unasked, and ask first for more | Chosen. An ordinary call takes no more messages than before. A large one takes one more exchange, in which the service begins its work and gives it up again. |

## How each library sees the bytes

- **Node.** `express.json()` has consumed the stream before a handler joins, and a parser may have decompressed or decoded it. So the library hashes what the server pushes into the request, from the event `http.server.request.start` on.
  The body stays in the stream. HTTP/2 has no such event in Node 20, so there `ordinary` or `join` begins the hashing, and a body that was read earlier is refused.
- **Python.** The middleware comes first. It reads the body, and gives the application a stream or events that replay it.
- **Java.** Once a filter has read the stream, a container gives no form parameters and no parts. To refuse those would break `getParameter`, which the README uses. To skip the check for such types would let a forger choose one, since no ticket covers `Content-Type`.
  So `HeldRequest` parses both, and a test compares its answers with Tomcat's own. Spring's multipart resolver was not tried.
  That parser guessed where it should have refused, which was [spec-27004](bugs/spec-27004-java-read-a-joined-form-differently.md).

## What is left

A gRPC call's messages are not covered, since a stream has none when its ticket is signed. Nor are an HTTP call's other headers.
