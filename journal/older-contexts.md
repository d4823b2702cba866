# A function may use no context that is older than itself

## The problem

A write with an `Outside` context that was kept from elsewhere, or with another request's, outlasted the abort ([open-12](bugs/open-12-a-kept-outside-context.md)).
The context cannot show that a function is using it, so the check must know which goroutine is asking. Every ordinary statement and call pays for that.

## The rule

Functions are numbered as they begin, and each mark of a context notes how many had begun. A table gives each goroutine's innermost function. A mark that is older than that function is refused.
A new mark only reads the counter, so ordinary requests share no write.

## Knowing the goroutine

| option | an ordinary statement | entering a function | verdict |
| --- | --: | --: | --- |
| its number, from a trace of its stack | 18 µs, 2 allocations | 10 µs, 5 allocations | kept for machines other than amd64 and arm64 |
| the address of its record, by two instructions of assembly | 0.1 µs, no allocation | 0.4 µs, 4 allocations | chosen |
| a library that reads the number from that record | not tried | not tried | It depends on the record's layout in each release of Go, and would be a new module for every user. |
| the profiler's labels | not tried | not tried | They are the user's, and a worker that starts on first use would inherit them. |
| a trace, but only if the mark is older than the newest function | not tried | not tried | Under load nearly every mark is. |

The figures are from `go test -bench . ./internal/scope`, once each on a busy machine, and are the whole check. The first row was built for 386, which has no assembly here, so only its order of magnitude counts. A trace costs more on a deeper stack.
The address is unique while the goroutine lives, and a function leaves the table before its goroutine can end. The assembly for arm64 has been compiled and vetted, and not run.

A store's own handler enters the table only once the process has made some mark. So a service with no middleware and no `Outside` pays one atomic load for each part.

## A wrong guess

A function that used the context of an ended transaction at first failed its own try too, but only for calls and not for statements. That context already refuses every use, so it is left as it was.
