// Safety: a mistake in this file can give a wrong answer.

package scope

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/callers"
)

// A function is one that a goroutine is executing for a transaction: that of Run, a joined handler, or a store's own.
// On its goroutine it may use no context that is older than itself. Such a context was kept from elsewhere, or is
// another request's, so an abort would not undo its work. Other goroutines are not judged, since they may be the
// context's rightful users.
type function struct {
	scope     *Scope // nil for a store's handler
	number    uint64 // in the order in which functions began
	goroutine uintptr
	outer     *function // on the same goroutine
}

var functions struct {
	running sync.Map      // from a goroutine to its innermost function
	begun   atomic.Uint64 // the clock by which places are dated
	dated   atomic.Bool   // some place has been
}

// date returns the age of a new place: how many functions began before it.
func date() uint64 {
	if !functions.dated.Load() {
		functions.dated.Store(true)
	}
	return functions.begun.Load()
}

func enter(s *Scope) (leave func()) {
	f := &function{scope: s, number: functions.begun.Add(1), goroutine: callers.Goroutine()}
	if outer, nested := functions.running.Swap(f.goroutine, f); nested {
		f.outer = outer.(*function)
	}
	return func() {
		if f.outer != nil {
			functions.running.Store(f.goroutine, f.outer)
		} else {
			functions.running.Delete(f.goroutine)
		}
	}
}

// EnterFunction notes that this goroutine is executing the scope's function, until it calls leave.
func (s *Scope) EnterFunction() (leave func()) { return enter(s) }

// EnterHandler is [Scope.EnterFunction] for a store's own handler. It costs nothing in a process that has no ordinary
// requests and has never called [Outside], since there no context can be used by mistake.
func EnterHandler() (leave func()) {
	if !functions.dated.Load() {
		return func() {}
	}
	return enter(nil)
}

// running returns the calling goroutine's function, or nil.
func running() *function {
	f, _ := functions.running.Load(callers.Goroutine())
	innermost, _ := f.(*function)
	return innermost
}

// checkAge returns an error if the calling goroutine's function is younger than the place. That also fails its try,
// which would otherwise commit without the work if the error were ignored.
func (p place) checkAge() error {
	f := running()
	if f == nil || f.number <= p.date {
		return nil
	}
	if f.scope != nil {
		f.scope.Fail(errOlderContext)
	}
	return errOlderContext
}

// checkOwner fails both tries if the function of one is using the scope of another.
func (s *Scope) checkOwner() {
	f := running()
	if f == nil || f.scope == nil || f.scope.info.Name == s.info.Name {
		return
	}
	s.mu.Lock()
	ended := s.closed // and then it refuses every use by itself
	s.mu.Unlock()
	if !ended {
		f.scope.Fail(errAnothersContext)
		s.Fail(errAnothersContext)
	}
}

var (
	errOlderContext = fmt.Errorf("%w: nothing was done, since this context is older than the transaction's function, "+
		"as the context that Run was given is, and no abort would undo its work: pass the function's own context, "+
		"or call keelwright.Outside here for work that should commit by itself", api.ErrInvalid)

	errAnothersContext = fmt.Errorf("%w: the function of one transaction has used the context of another, "+
		"so neither commits: pass each function's own context", api.ErrInvalid)
)
