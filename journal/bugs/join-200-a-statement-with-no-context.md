# join-200. In Go, a statement with no context committed at once

**Fixed** by [the handler's boundary](../go-boundary.md). A joined handler's statement with no context, as GORM makes without `WithContext`, ran outside the transaction, and no abort undid it.
It is now refused. `TestNoMistakeInAnHTTPHandlerCommitsHalf` and `TestACallerIsNeverOutsideByAccident` (`verify/e2e/middleware`) show that.
