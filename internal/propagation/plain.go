package propagation

import (
	"context"
	"errors"
	"sync"
)

// HTTP middleware in front of ours may begin a database transaction for the handler to use. We cannot mark the
// context that it sees, so the driver notes each plain transaction, and we look for one before we join.
// A request's contexts share their Done channel, unless one of them adds a way to end.
var plainTxs = struct {
	sync.Mutex
	open map[<-chan struct{}]int
}{open: map[<-chan struct{}]int{}}

// NotePlainTx notes that a database transaction which commits by itself is open under a context, until end is called.
func NotePlainTx(ctx context.Context) (end func()) {
	request := ctx.Done()
	if request == nil {
		return func() {}
	}
	add := func(n int) {
		plainTxs.Lock()
		defer plainTxs.Unlock()
		if plainTxs.open[request] += n; plainTxs.open[request] == 0 {
			delete(plainTxs.open, request)
		}
	}
	add(1)
	return func() { add(-1) }
}

// CheckNoPlainTx returns an error if a request that is about to join has such a transaction open.
func CheckNoPlainTx(ctx context.Context) error {
	request := ctx.Done()
	plainTxs.Lock()
	defer plainTxs.Unlock()
	if plainTxs.open[request] > 0 {
		return errors.New("this request began a database transaction before it could join, and that would commit by itself: " +
			"put kwhttp.Handler in front of the middleware that begins it")
	}
	return nil
}
