package conform

import (
	"errors"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/storetest"
)

// A store in Go is spared these cases. A call that timed out, or whose agent was killed, may still
// be running in the service when later calls for its part arrive.
//
// A prepare that meets another call may fail in any way, since that is only a vote of no. So the
// cases judge what is held and applied, and demand a yes only of a prepare that runs alone.
var overlapCases = []struct {
	name string
	run  func(storetest.T, *subject)
}{
	{"overlapping calls for one part apply it once", overlap},
	{"the test handler stalls when asked to", stalls},
	{"a stalled prepare does not apply its part again", func(t storetest.T, s *subject) { overtake(t, s, false) }},
	{"nor does one that the floor has passed meanwhile", func(t storetest.T, s *subject) { overtake(t, s, true) }},
	{"a stalled prepare holds nothing below a floor that has risen meanwhile", stalledFloor},
	{"a stalled prepare and a veto agree on the winner", stalledVeto},
	{"a stalled prepare and another part do not both get the lock", stalledLock},
	{"a prepare that hangs does not keep out a veto", hungVeto},
}

// request returns a part of the epoch n. All want the same key.
func request(n byte) keelwright.Request {
	return keelwright.Request{Part: keelwright.Part{Tx: keelwright.ID{11: n, 27: 1}, Service: "yard"}, Payload: []byte("k"), Roster: []byte{n}}
}

func overlap(t storetest.T, s *subject) {
	const parts, copies = 40, 4
	for n := range byte(parts) {
		var wg sync.WaitGroup
		for range copies {
			wg.Go(func() { offer(t, s, request(n), n%2 == 1) })
		}
		wg.Wait()
		wantAppliedOnce(t, s, request(n), int64(n)+1)
	}
}

// offer prepares a part, and if the service votes for it, commits and perhaps forgets it.
func offer(t storetest.T, s *subject, req keelwright.Request, forget bool) {
	ctx := t.Context()
	if s.Prepare(ctx, req) != nil {
		return
	}
	err := s.Commit(ctx, req.Part)
	if err == nil && forget {
		err = s.Forget(ctx, []keelwright.Epoch{{Number: req.Tx.Epoch().Number + 1}})
	}
	if err != nil {
		t.Error(err)
	}
}

// wantAppliedOnce commits the part if it is still held or is held again, as the agent would.
func wantAppliedOnce(t storetest.T, s *subject, req keelwright.Request, want int64) {
	if err := s.Prepare(t.Context(), req); err != nil && !errors.Is(err, keelwright.ErrForgotten) {
		t.Fatalf("with no other call running, Prepare = %v", err)
	}
	if err := s.Commit(t.Context(), req.Part); err != nil {
		t.Fatal(err)
	}
	if count, err := s.Count("yard", "k"); err != nil {
		t.Fatal(err)
	} else if count != want {
		t.Fatalf("the count is %d, want %d: each part must be applied once, however its calls overlap (see \"What each call does\" in sdk/participant-http.md)", count, want)
	}
}

const stall, headStart = 700 * time.Millisecond, 150 * time.Millisecond

// stalls sees to it that the cases which follow do not pass for want of an overlap.
func stalls(t storetest.T, s *subject) {
	began := time.Now()
	if err := s.prepareSlowly(t.Context(), request(1), stall); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(began); took < stall*9/10 { // some timers fire a little early
		t.Fatalf(`the prepare took %v; the test handler must sleep for the payload's "stall" of %d ms`, took, stall.Milliseconds())
	}
}

// whileStalled runs f while the service's handler dawdles over a prepare, and returns its vote.
func whileStalled(t storetest.T, s *subject, req keelwright.Request, f func()) error {
	var wg sync.WaitGroup
	wg.Go(func() {
		time.Sleep(headStart)
		f()
	})
	err := s.prepareSlowly(t.Context(), req, stall)
	wg.Wait()
	return err
}

// overtake takes a part through its whole life while its first prepare is still running.
func overtake(t storetest.T, s *subject, forget bool) {
	req := request(1)
	_ = whileStalled(t, s, req, func() { offer(t, s, req, forget) }) // either vote is right
	wantAppliedOnce(t, s, req, 1)
}

// stalledFloor allows the part only if a review has seen it. The acceptors forget the outcome of one that is passed over.
func stalledFloor(t storetest.T, s *subject) {
	var before []keelwright.Part
	var forgetErr, heldErr error
	vote := whileStalled(t, s, request(1), func() {
		forgetErr = s.Forget(t.Context(), []keelwright.Epoch{{Number: 2}})
		before, heldErr = s.Held(t.Context())
	})
	after, err := s.Held(t.Context())
	if err := errors.Join(forgetErr, heldErr, err); err != nil {
		t.Fatal(err)
	}
	if len(after) > len(before) {
		t.Fatalf("Prepare = %v, and then Held = %v: /prepare must read the floor again after the handler "+
			"(see \"What each call does\" in sdk/participant-http.md)", vote, after)
	}
}

func stalledVeto(t storetest.T, s *subject) {
	req := request(1)
	var record keelwright.Record
	var recoverErr error
	vote := whileStalled(t, s, req, func() { record, recoverErr = s.Recover(t.Context(), req.Part, keelwright.Register{}) })
	held, err := s.Held(t.Context())
	if err := errors.Join(recoverErr, err); err != nil {
		t.Fatal(err)
	}
	vetoed := record.State == keelwright.PartVetoed && vote != nil && len(held) == 0
	prepared := record.State == keelwright.PartHeld && len(held) == 1
	if !vetoed && !prepared {
		t.Fatalf("Prepare = %v, and Recover during it = %+v, and then Held = %v", vote, record, held)
	}
}

func stalledLock(t storetest.T, s *subject) {
	var other error
	vote := whileStalled(t, s, request(1), func() { other = s.Prepare(t.Context(), request(2)) })
	if vote == nil && other == nil {
		t.Fatal("two parts that lock the same key were both prepared")
	}
}

// hungVeto is what keeps one service's handler from freezing the others' locks while an acceptor is away.
func hungVeto(t storetest.T, s *subject) {
	const hang = 2 * time.Second // within waitLimit, so that a service that makes /recover wait still answers it
	req, vote := request(1), make(chan error)
	go func() { vote <- s.prepareSlowly(t.Context(), req, hang) }()
	time.Sleep(headStart)
	record, err := s.Recover(t.Context(), req.Part, keelwright.Register{})
	if voted := <-vote; err != nil || record.State != keelwright.PartVetoed || voted == nil {
		t.Fatalf("Recover during a slow handler = %+v, %v, and then Prepare = %v: /recover must veto the part at once, "+
			"so run the handler before locking the record (see \"What each call does\" in sdk/participant-http.md)", record, err, voted)
	}
}
