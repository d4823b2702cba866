package languages

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var seed = flag.Uint64("seed", rand.Uint64(), "chooses the bookings and the order of the kills")

const (
	customers = 16

	// commitsPerFault is how many bookings each language's client must commit between two faults.
	commitsPerFault = 10
)

func TestABookingAcrossFourLanguagesIsAllOrNothingUnderKills(t *testing.T) {
	t.Logf("-seed %d", *seed)
	w := newWorld(t)
	l := w.startLoad()
	defer l.stop()

	random := rand.New(rand.NewPCG(*seed, customers))
	for _, i := range random.Perm(len(w.roles)) {
		victim := w.roles[i]
		l.progress("before " + victim.name + " is killed")
		w.kill(victim)
		if victim.acceptor {
			l.progress("without " + victim.name)
		}
		w.revive()
	}
	l.progress("before everything is killed")
	w.kill(w.roles...)
	w.revive()
	l.progress("after everything was killed")
	w.eventually("every client has committed in every style", l.covered)
	l.stop()

	w.audit(l.bookings)
}

// A load is customers who book without pause, each through one language's client.
type load struct {
	*world
	stopping atomic.Bool
	running  sync.WaitGroup

	mu       sync.Mutex
	bookings []*booking
	commits  map[string]int // by client, and by client and style
}

func (w *world) startLoad() *load {
	l := &load{world: w, commits: map[string]int{}}
	for i := range customers {
		l.running.Go(func() {
			random, client := rand.New(rand.NewPCG(*seed, uint64(i))), languages[i%len(languages)]
			for n := 0; !l.stopping.Load(); n++ {
				l.book(random, w.newBooking(random, fmt.Sprintf("booking-%d-%d", i, n), client), client)
			}
		})
	}
	return l
}

// book tries a booking once, or if it has a key, until it succeeds and then once more.
func (l *load) book(random *rand.Rand, b *booking, client string) {
	succeeded := l.attempt(b, client)
	for !succeeded && !l.stopping.Load() {
		time.Sleep(50 * time.Millisecond)
		if b.order.Key == nil || b.doomed {
			break
		}
		if b.style != "mixed" { // which writes to its client's own database
			client = languages[random.IntN(len(languages))]
		}
		succeeded = l.attempt(b, client)
	}
	if succeeded && b.order.Key != nil {
		l.attempt(b, languages[random.IntN(len(languages))])
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bookings = append(l.bookings, b); succeeded {
		l.commits[client]++
		l.commits[client+" "+string(b.style)]++
	}
}

func (l *load) committed() map[string]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.commits)
}

// progress waits until every language's client has committed some more.
func (l *load) progress(when string) {
	before := l.committed()
	for _, client := range languages {
		l.eventually(client+" commits bookings "+when, func() bool { return l.committed()[client] >= before[client]+commitsPerFault })
	}
}

func (l *load) covered() bool { return len(l.committed()) == len(languages)*(1+len(styles)) }

func (l *load) stop() {
	l.stopping.Store(true)
	l.running.Wait()
}

// audit checks every answer against the rows, and the voyages' rows against the bookings that were applied.
func (w *world) audit(bookings []*booking) {
	w.settle()
	rows, err := w.rows("%")
	w.check(err)
	want, answers := map[string]int{}, map[string]int{}
	for i, b := range bookings {
		if t := &b.tries[0]; t.Answer.Error.Kind == "unknown" && b.order.Key == nil {
			client := languages[1+i%3] // the service in Go has no route for lookups
			t.Lookup = w.ask(client, order{Op: "lookup", Tx: t.Answer.Error.Tx}).Outcome
		}
		if err := judge(b, rows[b.name]); err != nil {
			w.Errorf("%s: %v\nrows in %v: %v\norder: %s\ntries: %s", b.name, err, languages, rows[b.name], encode(b.order), encode(b.tries))
		}
		if rows[b.name] == everywhere && b.voyage != "" {
			want[b.voyage]++
		}
		for _, t := range b.tries {
			answers[cmp.Or(t.Answer.Error.Kind, "committed")]++
		}
		delete(rows, b.name)
	}
	for _, voyage := range slices.Concat(slices.Collect(maps.Keys(rows)), slices.Collect(maps.Keys(want))) {
		if n := want[voyage]; rows[voyage] != (counts{n, n, n, n}) {
			w.Errorf("%d bookings of %s were applied, and its rows in %v are %v", n, voyage, languages, rows[voyage])
		}
	}
	w.Logf("%d bookings; the answers to their tries: %v", len(bookings), answers)
}
