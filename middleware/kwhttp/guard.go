package kwhttp

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/propagation"
)

// Guard is middleware that goes directly inside any that recovers from panics, or that runs the handler on another goroutine.
// It aborts the try if a joined handler panics or is left running, however the call is then answered.
// It does nothing for other requests, and never stops a panic.
//
// Under Gin or Echo, a joined call that uses its transaction fails unless it has passed a Guard. So does one whose handler
// is on another goroutine. Inside [http.TimeoutHandler] that holds only if the handler leaves all its statements to further goroutines.
func Guard(next http.Handler) http.Handler { return guard{next} }

type guard struct{ next http.Handler }

func (g guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	watch, ok := r.Context().Value(watchKey{}).(*watch)
	if !ok {
		g.next.ServeHTTP(w, r)
		return
	}
	watch.guarded.Store(true)
	watch.guard.Run(func() { g.next.ServeHTTP(w, r) })
}

// A watch is the context of a joined call. The server's own middleware stands between us and the handler, and Go tells
// nobody of a panic that it recovers from. So a watch looks at its callers for a panic, or for a recovery that would hide one.
type watch struct {
	context.Context
	guard    propagation.Guard
	panicked atomic.Bool // as the response was used
	used     atomic.Bool // something has asked for the transaction
	routed   atomic.Bool // by Gin or Echo, which drop a status once the response has begun, whoever's recovery gives it
	guarded  atomic.Bool
	exposed  atomic.Bool // it was used under their own recovery, with no Guard between
	moved    atomic.Bool // it was used by a handler on another goroutine, with no Guard there to say when that returns

	// http.TimeoutHandler keeps the response to itself, so only a statement on the handler's goroutine can show the router.
	buffered, usedInside, usedAside atomic.Bool
}

type watchKey struct{}

// Value is how every statement and further call finds the transaction.
func (w *watch) Value(key any) any {
	if key == (watchKey{}) {
		return w
	}
	value := w.Context.Value(key)
	if _, ok := value.(*keelwright.Scope); ok {
		w.used.Store(true)
		switch found := w.look(); {
		case found&inRecovery != 0:
			w.exposed.Store(true)
		case found&inTimeout != 0:
			w.usedInside.Store(true)
		case found&(inGuard|inCall) != 0:
		case found&inHandler != 0:
			w.moved.Store(true)
		default:
			w.usedAside.Store(true)
		}
	}
	return value
}

// responding is told of each use of the response, which a recovery may make while the panic is still on the stack.
func (w *watch) responding() {
	found := w.look()
	if found&inTimeout != 0 {
		w.buffered.Store(true)
	}
	if found&inPanic != 0 {
		w.panicked.Store(true)
	} else if found&inRecovery != 0 && w.guard.Running() { // the Guard is on its wrong side, which statements on other goroutines do not show
		w.exposed.Store(true)
	}
}

var errUnguarded = errors.New("this router's recovery can hide a panic, after which half of a handler would commit: " +
	"add kwhttp.Guard to the router's middleware, directly after any recovery")

var errMoved = errors.New("middleware runs this handler on another goroutine, where it could stop halfway unseen: " +
	"add kwhttp.Guard directly after that middleware, and after any recovery")

func (w *watch) failure() error {
	switch {
	case w.panicked.Load():
		return propagation.ErrPanicked
	case w.used.Load() && (w.exposed.Load() || w.routed.Load() && !w.guarded.Load()):
		return errUnguarded
	case w.moved.Load(), w.buffered.Load() && w.usedAside.Load() && !w.usedInside.Load() && !w.guarded.Load():
		return errMoved
	}
	return nil
}

// look returns the places of its callers, as far out as the nearest Guard.
func (w *watch) look() (found place) {
	callers := make([]uintptr, 64)
	n := runtime.Callers(3, callers)
	for ; n == len(callers); n = runtime.Callers(3, callers) {
		callers = make([]uintptr, 2*n)
	}
	for _, pc := range callers[:n] {
		if found |= placeOf(pc); found&inGuard != 0 {
			break
		}
	}
	if found&inRouter != 0 {
		w.routed.Store(true)
	}
	return found
}

// A place is a set of the kinds of code that a watch looks for.
type place uint8

const (
	inPanic place = 1 << iota
	inGuard
	inRouter
	inRecovery
	inCall    // the goroutine on which the call joined
	inTimeout // http.TimeoutHandler, which gives a server error if it leaves the handler running
	inHandler // any other ServeHTTP, or a router's like
)

var places sync.Map // by program counter

// placeOf knows the routers by their files, since a closure takes the name of whatever its function is inlined into.
func placeOf(pc uintptr) (p place) {
	if known, ok := places.Load(pc); ok {
		return known.(place)
	}
	switch f, _ := runtime.CallersFrames([]uintptr{pc}).Next(); {
	case f.Function == "runtime.gopanic":
		p = inPanic
	case strings.HasSuffix(f.Function, "/kwhttp.guard.ServeHTTP"):
		p = inGuard
	case routerFile.MatchString(f.File):
		if p = inRouter; strings.HasSuffix(f.File, "/recovery.go") || strings.HasSuffix(f.File, "/recover.go") {
			p |= inRecovery
		}
		if !strings.HasSuffix(f.Function, ".Value") { // a handler may give Gin's context to any goroutine
			p |= inHandler
		}
	case strings.HasSuffix(f.Function, "/kwhttp.(*handler).ServeHTTP"):
		p = inCall
	case strings.HasPrefix(f.Function, "net/http.(*timeoutHandler).ServeHTTP"):
		p = inTimeout
	case strings.HasSuffix(f.Function, ".ServeHTTP"):
		p = inHandler
	}
	places.Store(pc, p)
	return p
}

var routerFile = regexp.MustCompile(`github\.com/(gin-gonic/gin|labstack/echo)[/@]`)
