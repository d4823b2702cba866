# A call that brings back no receipt

## The problem

A joined request differs from a plain one only in its headers. A replica without Keelwright ran it, and its caller was told that nothing was applied ([limit-6](bugs/limit-6-a-replica-without-keelwright.md)).

## A request that a plain server would reject

That would stop the write itself, so it was the first choice. For HTTP each form was reasoned through, and none was built.

| form | why not |
| --- | --- |
| a prefix or a suffix on the path | A catch-all route still runs it. A proxy's routes and access rules no longer match, and a servlet or an Express route is chosen before Keelwright sees the request. |
| another method | Node refuses it before any middleware, and a Go route with no method runs it. |
| an `Expect` header | Go and Node refuse it before any middleware. |
| a body that is withheld or encoded | A handler need not read its body. |
| a probe first | A balancer may send the call to another replica. |

### A private encoding in gRPC

This was a throwaway trial, with gRPC 1.86 and each server in a process of its own. The caller registered a compressor named `keelwright` that changes nothing, and sent a unary call with it. The results were the same directly and through HAProxy 2.6; nginx was not tried.

| server | result |
| --- | --- |
| plain | `Unimplemented`, "Decompressor is not installed", before any handler |
| with `kwgrpc.ServerOptions` of `9d016a19` | the same code, text, headers and trailers, since gRPC refuses before any interceptor |
| plain, in a process that has registered the compressor | runs the handler |

A caller that then sends the call plainly has the first server run it. One that does not fails every joined call of a replica of `9d016a19`, during an upgrade and after a rollback. It cannot remember which kind an address has, since a balancer has both behind one.
And gRPC's compressors belong to the process, so any program that imported `kwgrpc` for its own calls would be the third kind. That form was not kept.

The second form is in `middleware/kwgrpc/encoding.go`. gRPC's older options give a compressor to one connection and a decompressor to one server, so nothing is registered and the third kind does not arise.

| question | choice |
| --- | --- |
| What of a server of the earlier release? | It refuses too, and the try aborts with an error that says to upgrade it. So servers are upgraded before their callers. To send the call again plainly would have a plain server run it. |
| And services that call each other? | For one release they append `grpc.WithCompressor(nil)` to `DialOptions`. That is gRPC's own option, so no code of ours is kept for it. |
| How is the refusal known? | By its code and gRPC's sentence, with no receipts. If the sentence changes, the call counts as escaped, which is the safe side, and a test fails. |
| What of a shard's connection? | It used to be a plain one, on which the call would have gone with no encoding. The first sketch missed that. A call that is handed to one now asks for the encoding by name, which gRPC refuses to send unless our interceptor is there to take that off. A probe of each connection was rejected, since the user's interceptors would have seen it. |

A joined call is no longer compressed, and each request message is copied once more at each end. An ordinary call gains the header `grpc-encoding: identity`. Servers in other languages were not tried. One that runs the call anyway is reported as an HTTP server is.

## What the caller is told

So the error says what is known, and `Run` never repeats such a try.

| question | choice |
| --- | --- |
| Which error, if a server answered? | A new one. Programs try again after both `ErrAborted` and `ErrUnknown`, and each try would write again. The libraries use their call error, since an older one takes a new kind for *unknown*. |
| And if nothing answered? | An abort that names the service. Every crash of a service ends this way, and a new error would have stopped the retries of programs that have no plain replica. A proxy's 502, 503 or 504 counts as no answer. |
| How does it pass through a handler? | At the start of the failure's reason. Services of 9d016a19 pass that on, and a new flag they would not. |
| What if the key has committed? | If the call was turned away, the caller gets that commit. If it succeeded, the caller must be told. Only `ErrUnknown` does not say that the key is free, so the error matches it too. That made a loop on `ErrUnknown` write for ever, so the client remembers the key, and its repeat only asks about it. |
| What of calls that are under way at a lock conflict? | An errgroup or a `TaskGroup` cancels them, which would have ended all retries of parallel calls. They are now heard out, within the lease, and an unread stream is drained. |

## What cannot be known

A plain replica that writes and then crashes, and one with Keelwright that crashes, send the same bytes: none. So both get the same error, whose words are true of each.
A proxy that sends a failed request again, to a replica with Keelwright, hides the first altogether. So does a handler whose agent is lost, of its own further calls.
