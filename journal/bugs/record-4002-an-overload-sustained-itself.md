# record-4002. After one stall, a service refused most steps for as long as the load lasted

**Fixed.** Found by the outside check of clients' records. [stress-1001's fix](stress-1001-an-overload-of-keyed-calls.md) caused it.

**How it showed.** Each of 200 calls a second took a quick step, and then one of 2 s elsewhere. The quick service stalled once, and from then on refused nine calls in ten.

**Cause.** Work kept its place while it waited for its client, but that time earned no place back. So the limit stayed near 32, and each refusal prolonged the overload. Declined work did the same, and so did handlers that became slow during an overload.

**Fix.** Work earns back the time that it waited for its client, and declined work the time that it took (`credit`, in `steps/capacity.go`). A full room whose work outlasts the horizon is drained every five seconds, to time its handlers again.

**Test.** `TestAnOverloadDoesNotSustainItself` (`internal/steps`). In the search's script, no call failed that began over eight seconds after the stall.

**Cost.** Under lasting overload a service has only 32 pieces of work open for a moment in every five seconds.
