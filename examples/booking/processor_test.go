package booking_test

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// A processor stands for an outside card processor. It applies a request even if the caller has gone.
type processor struct {
	mu       sync.Mutex
	payments map[string]cardPayment
}

type cardPayment struct {
	authorized, captured int64
	voided               bool
	misused              bool // it was asked for something that contradicts the above
}

func (p *processor) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pay, amount := p.payments[r.FormValue("ref")], get(strconv.ParseInt(r.FormValue("amount"), 10, 64))
	switch action := r.URL.Path; {
	case action == "/authorize" && (pay.voided || r.FormValue("card") == "expired"), strings.HasPrefix(r.FormValue("ref"), "lapsed-"):
		w.WriteHeader(http.StatusPaymentRequired)
	case action == "/authorize":
		pay.authorized = amount
	case action == "/capture" && !pay.voided && amount <= pay.authorized && (pay.captured == 0 || pay.captured == amount):
		pay.captured = amount
	case action == "/void" && pay.captured == 0:
		pay.voided = true
	default:
		pay.misused = true
	}
	p.payments[r.FormValue("ref")] = pay
}

func (p *processor) payment(ref string) cardPayment {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.payments[ref]
}

// stops holds up requests at named places.
type stops struct{ sync.Map }

// A stop holds up the first request that comes to it.
type stop struct {
	reached *atomic.Bool
	resume  chan bool // false breaks the connection, as if the server had died
}

func (s *stops) add(name string) stop {
	at := stop{new(atomic.Bool), make(chan bool, 1)}
	s.Store(name, at)
	return at
}

func (s *stops) pass(name string) (goOn bool) {
	at, found := s.LoadAndDelete(name)
	if !found {
		return true
	}
	at.(stop).reached.Store(true)
	return <-at.(stop).resume
}

// around gives each request two stops, which are named by its order's reference and a point such as "before /capture".
func (s *stops) around(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		pass := func(when string) {
			if !s.pass(r.FormValue("ref") + r.FormValue("booking") + when + r.URL.Path) {
				panic(http.ErrAbortHandler)
			}
		}
		pass("before ")
		next.ServeHTTP(w, r)
		pass("after ") // the answer is still in the server's buffer
	}
}
