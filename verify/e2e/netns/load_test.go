package netns

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/store/embedded"
)

const (
	bookingInterval = 4 * time.Millisecond
	phaseLength     = 3 * time.Second // long enough for the sessions of a cut acceptor to end
	settleLimit     = 5 * time.Second // P4
	decline         = "decline"
)

var services = []string{"vessel", "yard", "customs", "billing"}

type booking struct {
	phase int
	ops   []keelwright.Op
	id    keelwright.ID
	told  error
}

// bookThroughLossAndCuts has a phase with loss alone, and then one with each acceptor cut off.
// A majority can talk throughout, and the last cut is never healed.
func bookThroughLossAndCuts(t *testing.T, binary string) {
	buildNetwork(t)
	folder := startAcceptors(t, binary)
	stores := startParticipants(t, folder)
	client := must(keelwright.Dial(t.Context(), folder.Client()))
	defer client.Close()

	var (
		bookings []*booking
		calls    sync.WaitGroup
	)
	for phase := range 1 + size {
		if phase > 0 {
			calls.Go(func() { cutOff(t, phase-1) }) // the load does not wait for it
		}
		began := time.Now()
		for due := time.Duration(0); due < phaseLength; due += bookingInterval {
			time.Sleep(due - time.Since(began))
			b := draw(phase, len(bookings))
			bookings = append(bookings, b)
			calls.Go(func() { b.submit(client) })
		}
	}
	for deadline := time.Now().Add(settleLimit); ; time.Sleep(10 * time.Millisecond) {
		calls.Wait()
		held := 0
		for _, db := range stores {
			held += len(must(db.Held(t.Context())))
		}
		if time.Now().After(deadline) {
			t.Fatalf("not settled %v after the last booking: %d parts are held", settleLimit, held)
		} else if held == 0 {
			break
		}
	}
	checkAnswers(t, bookings, stores, client)
	checkFaultsWereReal(t, folder)
}

// draw makes the nth booking. It names two to four services, and one booking in eleven is declined.
func draw(phase, n int) *booking {
	b := &booking{phase: phase}
	for i := range 2 + n%3 {
		b.ops = append(b.ops, keelwright.Op{Service: services[(n+i)%len(services)]})
	}
	if n%11 == 0 {
		b.ops[1].Payload = []byte(decline)
	}
	return b
}

func (b *booking) submit(client *keelwright.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), settleLimit)
	defer cancel()
	var tx *keelwright.Transaction
	if tx, b.told = client.Begin(ctx, b.ops...); b.told == nil {
		b.id, b.told = tx.ID(), client.Submit(ctx, tx)
	}
}

func checkAnswers(t *testing.T, bookings []*booking, stores []*embedded.DB, client *keelwright.Client) {
	applied := map[keelwright.Part]int{}
	for _, db := range stores {
		for entry, err := range db.Ledger(1) {
			check(err)
			applied[entry.Part]++
		}
	}
	var (
		committed [1 + size]int
		lookups   sync.WaitGroup
	)
	for _, b := range bookings {
		want := keelwright.Aborted
		switch {
		case b.told == nil:
			want = keelwright.Committed
			committed[b.phase]++
			for _, op := range b.ops {
				part := keelwright.Part{Tx: b.id, Service: op.Service}
				if applied[part] != 1 || string(op.Payload) == decline {
					t.Errorf("%v committed; %s was sent %q and applied it %d times", b.id, op.Service, op.Payload, applied[part])
				}
				delete(applied, part)
			}
		case errors.Is(b.told, keelwright.ErrRefused):
			continue
		case !errors.Is(b.told, keelwright.ErrAborted):
			t.Errorf("a majority was reachable, and yet: %v", b.told)
			continue
		}
		lookups.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), settleLimit)
			defer cancel()
			if got, err := client.Lookup(ctx, b.id); got != want {
				t.Errorf("%v was told %v, and a lookup says %v (%v)", b.id, want, got, err)
			}
		})
	}
	lookups.Wait()
	for part := range applied {
		t.Errorf("%s applied %v, which its client was not told had committed", part.Service, part.Tx)
	}
	offered := len(bookings) / len(committed)
	if t.Logf("committed in each phase, of %d: %v", offered, committed); slices.Min(committed[:]) < offered/2 {
		t.Error("most bookings of a phase did not commit")
	}
}

func checkFaultsWereReal(t *testing.T, folder provision.Folder) {
	arrived, lost := packets(t, "arrived"), packets(t, "lost")
	if t.Logf("the kernel lost %d of %d packets", lost, arrived); lost*100 <= arrived*4 {
		t.Error("that is not 5%")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for _, a := range must(admin.NewClient(must(config.Load(folder.Admin())))).Status(ctx) {
		if cut := a.Acceptor == size-1; cut && a.View != nil {
			t.Errorf("acceptor %d answers through its cut", a.Acceptor)
		}
	}
}

func startAcceptors(t *testing.T, binary string) provision.Folder {
	var addresses []string
	for i := range size {
		addresses = append(addresses, address(i)+":7400")
	}
	folder := provision.Folder(t.TempDir())
	must(provision.Create(folder, addresses, config.ServerSettings{Services: services}))
	for i := range uint16(size) {
		cmd := exec.Command("ip", "netns", "exec", fmt.Sprint("acceptor-", i), binary, "serve", "--profile", folder.Acceptor(i))
		cmd.Stderr = os.Stderr
		p := must(subprocess.Start(cmd, subprocess.Options{Name: fmt.Sprint("acceptor ", i)}))
		t.Cleanup(func() {
			if err := p.Stop(); err != nil {
				t.Error(err)
			}
		})
	}
	return folder
}

func startParticipants(t *testing.T, folder provision.Folder) (stores []*embedded.DB) {
	var ready sync.WaitGroup
	for _, name := range services {
		db := must(embedded.Open(folder.Join("stores", name), func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
			if string(req.Payload) == decline {
				return keelwright.Decline("as asked")
			}
			tx.Record(nil)
			return tx.Add("booked", 1)
		}))
		stores = append(stores, db)
		served := make(chan error)
		ready.Add(1)
		go func() {
			served <- keelwright.Serve(t.Context(), folder.Service(name), db, keelwright.WithTrace(keelwright.Trace{Ready: ready.Done}))
		}()
		t.Cleanup(func() { check(errors.Join(<-served, db.Close())) })
	}
	ready.Wait()
	return stores
}
