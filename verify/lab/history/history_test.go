package history

import (
	"bufio"
	"bytes"
	"crypto/sha512"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
)

func testID(n int) keelwright.ID {
	sum := sha512.Sum512(fmt.Append(nil, n))
	return keelwright.ID(sum[:])
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func create(t testing.TB, dir, process string) *Recorder {
	t.Helper()
	r, err := Create(dir, process)
	must(t, err)
	return r
}

func open(t testing.TB, dir string) *History {
	t.Helper()
	h, err := Open(dir)
	must(t, err)
	t.Cleanup(func() { must(t, h.Close()) })
	return h
}

func TestJSONLines(t *testing.T) {
	dir, id := t.TempDir(), testID(1)
	r := create(t, dir, "p")
	scheduled := Now().Add(-time.Second)
	b := r.Arrive(scheduled, []Service{0, 300}, Hot)
	r.Submit(b, id)
	r.Lock(id, 0)
	r.Vote(id, 0, true)
	r.Vote(id, 300, false)
	r.Ballot(id)
	r.Recover(id, 0)
	r.Learn(id, 0, Aborted)
	r.Release(id, 0)
	r.Told(id, Refused)
	r.End(b, ResultRefused)
	r.Lookup(id, Expired)
	r.Final(id, 300, 100, true)
	must(t, r.Close())
	r.Told(id, Committed) // dropped

	h := open(t, dir)
	var out bytes.Buffer
	must(t, h.WriteJSON(&out))
	got := regexp.MustCompile(`"t":\d+`).ReplaceAllString(strings.ReplaceAll(out.String(), id.String(), "ID"), `"t":T`)
	const want = `{"t":T,"ev":"submit","tx":"ID","services":["s0","s300"],"process":"p"}
{"t":T,"ev":"lock","tx":"ID","service":"s0","process":"p"}
{"t":T,"ev":"vote","tx":"ID","service":"s0","vote":"prepared","process":"p"}
{"t":T,"ev":"vote","tx":"ID","service":"s300","vote":"no","process":"p"}
{"t":T,"ev":"lock","tx":"ID","service":"s0","recovered":true,"process":"p"}
{"t":T,"ev":"learn","tx":"ID","service":"s0","outcome":"aborted","process":"p"}
{"t":T,"ev":"release","tx":"ID","service":"s0","process":"p"}
{"t":T,"ev":"told","tx":"ID","outcome":"refused","process":"p"}
{"t":T,"ev":"told","tx":"ID","outcome":"expired","query":true,"process":"p"}
{"t":T,"ev":"final","tx":"ID","service":"s300","applied":7,"held":true,"process":"p"}
`
	if got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
	must(t, h.Recordings[0].Scan(func(e *Event) {
		if e.Kind == Arrive && (e.At.Add(-e.Lateness) != scheduled || e.Traits != Hot) {
			t.Errorf("arrival is %+v; want it hot and scheduled at %d", e, scheduled)
		}
	}))
}

// The child records without pause, and reports its progress now and then.
func TestRecordingSurvivesSIGKILL(t *testing.T) {
	const variable, enough = "HISTORY_TEST_DIR", 100_000 // a few blocks
	if dir := os.Getenv(variable); dir != "" {
		r := create(t, dir, "victim")
		for n := range 100 * enough {
			r.Told(testID(n), Committed)
			if n == enough {
				fmt.Println("enough")
			}
		}
		return
	}

	dir := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+dir)
	stdout, err := child.StdoutPipe()
	must(t, err)
	before := Now()
	must(t, child.Start())
	_, err = bufio.NewReader(stdout).ReadString('\n')
	must(t, err)
	must(t, child.Process.Kill())
	if child.Wait() == nil {
		t.Fatal("the child finished before it was killed")
	}
	after := Now()

	n := 0
	must(t, open(t, dir).Recordings[0].Scan(func(e *Event) {
		if e.Tx != testID(n) || e.At < before || e.At > after {
			t.Fatalf("event %d is %+v; want %v between %d and %d", n, e, testID(n), before, after)
		}
		n++
	}))
	if n <= enough {
		t.Errorf("%d events survived; want more than %d", n, enough)
	}
}

func TestTransactionsGathersEveryEventInOrder(t *testing.T) {
	const goroutines, each = 4, 10_000
	dir := t.TempDir()
	client, service := create(t, dir, "client"), create(t, dir, "service")
	var wg sync.WaitGroup
	for g := range goroutines {
		wg.Go(func() {
			for n := range each {
				id := testID(g*each + n)
				twin := id // shares its key
				twin[0]++
				for _, tx := range []keelwright.ID{id, twin} {
					client.Submit(Booking{services: []Service{7}}, tx)
					service.Vote(tx, 7, true)
				}
				client.Told(id, Committed)
				client.Told(twin, Committed)
			}
		})
	}
	wg.Wait()
	must(t, client.Close())
	must(t, service.Close())

	saved := t.TempDir()
	must(t, open(t, dir).Save(saved))
	for _, budget := range []int{refsPerPass, goroutines * each} {
		var seen [3]int
		must(t, open(t, saved).transactions(len(seen), budget, func(w int, events []Event) {
			seen[w]++
			if !slices.EqualFunc(events, []Kind{Submit, Vote, Told}, func(e Event, k Kind) bool { return e.Kind == k && e.Tx == events[0].Tx }) {
				t.Errorf("got %+v; want a submit, a vote and an answer", events)
			}
		}))
		if got := seen[0] + seen[1] + seen[2]; got != 2*goroutines*each {
			t.Errorf("with a budget of %d, saw %d transactions; want %d", budget, got, 2*goroutines*each)
		}
	}
}

func FuzzBlock(f *testing.F) {
	var enc encoder
	enc.reset(make([]byte, blockBytes))
	for kind := Submit; kind <= End; kind++ {
		enc.append(&Event{Kind: kind, At: Time(kind), Tx: testID(1), Services: []Service{1, 2}})
	}
	f.Add(enc.block)
	f.Add(enc.block[:20])
	f.Fuzz(func(_ *testing.T, data []byte) {
		// Damage may be reported or go unnoticed, but must not crash the reader.
		_ = block{new(Recording), data}.scan(func(e *Event, _ int) {
			if e.Kind.Public() {
				e.AppendJSON(nil)
			}
		})
	})
}

// BenchmarkPart records what a participant does for one transaction: four events.
func BenchmarkPart(b *testing.B) {
	r := create(b, b.TempDir(), "service")
	id := testID(0)
	for n := 0; b.Loop(); n++ {
		id[20], id[21], id[22] = byte(n), byte(n>>8), byte(n>>16)
		r.Lock(id, 7)
		r.Vote(id, 7, true)
		r.Learn(id, 7, Committed)
		r.Release(id, 7)
	}
	must(b, r.Close())
}
