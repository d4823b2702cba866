package propagation

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"sync"
)

// HTTP middleware in front of ours may begin a database transaction for the handler to use. We cannot mark the
// context that it sees, so the driver notes each plain transaction, and we look for one before we join.
// A request's contexts share their Done channel, unless one of them adds a way to end, such as a timeout.
// So the two belong to one request if either's channel is among the other's [endings].
var plainTxs = struct {
	sync.Mutex
	own, inherited map[ending]int
}{own: map[ending]int{}, inherited: map[ending]int{}}

type ending = <-chan struct{}

// endings returns the Done channels of a context and of its parents, as far back as an HTTP server made them. It
// leaves out the server's own, under which work that belongs to no request may run.
func endings(ctx context.Context) (all []ending) {
	for ctx.Value(http.ServerContextKey) != nil {
		parent := parentOf(ctx)
		if parent == nil {
			break
		}
		if done := ctx.Done(); done != parent.Done() {
			all = append(all, done)
		}
		ctx = parent
	}
	return all
}

// parentOf returns the context that another embeds, as those of package context do, or nil.
func parentOf(ctx context.Context) (parent context.Context) {
	v := reflect.Indirect(reflect.ValueOf(ctx))
	if v.Kind() != reflect.Struct {
		return nil
	}
	if field, ok := v.Type().FieldByName("Context"); ok && field.Anonymous {
		if v, err := v.FieldByIndexErr(field.Index); err == nil {
			parent, _ = v.Interface().(context.Context)
		}
	}
	return parent
}

// NotePlainTx notes that a database transaction which commits by itself is open under a context, until end is called.
func NotePlainTx(ctx context.Context) (end func()) {
	own := ctx.Done()
	if own == nil {
		return func() {}
	}
	inherited := endings(ctx)
	add := func(n int) {
		plainTxs.Lock()
		defer plainTxs.Unlock()
		count(plainTxs.own, n, own)
		count(plainTxs.inherited, n, inherited...)
	}
	add(1)
	return func() { add(-1) }
}

func count(open map[ending]int, n int, endings ...ending) {
	for _, e := range endings {
		if open[e] += n; open[e] == 0 {
			delete(open, e)
		}
	}
}

// CheckNoPlainTx returns an error if a request that is about to join has such a transaction open.
func CheckNoPlainTx(ctx context.Context) error {
	own := ctx.Done()
	all := append(endings(ctx), own)
	plainTxs.Lock()
	defer plainTxs.Unlock()
	if own != nil && plainTxs.inherited[own] > 0 || slices.ContainsFunc(all, func(e ending) bool { return plainTxs.own[e] > 0 }) {
		return errors.New("this request began a database transaction before it could join, and that would commit by itself: " +
			"put kwhttp.Handler in front of the middleware that begins it")
	}
	return nil
}
