package conform

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent"
	"github.com/keelwright/keelwright/store/storetest"
)

// A subject is one case's view of the service. Each case expects an empty store. So that the
// service needs no endpoint that empties it, each gets keys and series of its own instead.
type subject struct {
	*agent.Store
	other   *agent.Store // a second agent, whose /recover does not stand back for the first's /prepare
	ctx     context.Context
	process *process
	salt    uint64
}

// saltMask covers the bits of a series that the cases leave zero.
const saltMask = 0x7fff_ffff_ffff_ff00

func newSubject(ctx context.Context, store, other *agent.Store, p *process) *subject {
	return &subject{store, other, ctx, p, rand.Uint64() & saltMask}
}

// flip takes a case's part to the service's, and back.
func (s *subject) flip(p keelwright.Part) keelwright.Part {
	binary.BigEndian.PutUint64(p.Tx[:], p.Tx.Epoch().Series^s.salt)
	return p
}

func (s *subject) key(key string) string { return fmt.Sprintf("%s%x", key, s.salt) }

func (s *subject) Prepare(ctx context.Context, req keelwright.Request) error {
	return s.prepareSlowly(ctx, req, 0)
}

func (s *subject) prepareSlowly(ctx context.Context, req keelwright.Request, stall time.Duration) (err error) {
	req.Part = s.flip(req.Part)
	payload := map[string]any{"key": s.key(string(req.Payload)), "stall": stall.Milliseconds(), "then": verdict(ctx)}
	if req.Payload, err = json.Marshal(payload); err != nil {
		return err
	}
	return s.Store.Prepare(ctx, req)
}

// verdict finds out beforehand how the running case wants a prepare to end, to tell the service.
func verdict(ctx context.Context) (then string) {
	defer func() {
		if recover() != nil {
			then = "fail"
		}
	}()
	if storetest.Verdict(ctx) != nil {
		return "decline"
	}
	return "prepare"
}

// waitLimit is how long a call may go on failing. It outlasts any stall that a case asks for.
const waitLimit = 3 * time.Second

// retry repeats a call that fails, as the agent does with all but /prepare. A service is right
// to fail one that meets another, for example when its database says that a row is busy.
func retry(ctx context.Context, call func() error) error {
	for giveUp := time.Now().Add(waitLimit); ; time.Sleep(5 * time.Millisecond) {
		err := call()
		answered := err == nil || errors.Is(err, keelwright.ErrLost) || errors.Is(err, keelwright.ErrForgotten)
		if answered || ctx.Err() != nil || time.Now().After(giveUp) {
			return err
		}
	}
}

func (s *subject) Recover(ctx context.Context, p keelwright.Part, raise keelwright.Register) (r keelwright.Record, err error) {
	err = retry(ctx, func() error {
		r, err = s.other.Recover(ctx, s.flip(p), raise)
		return err
	})
	return r, err
}

func (s *subject) Commit(ctx context.Context, p keelwright.Part) error {
	return retry(ctx, func() error { return s.Store.Commit(ctx, s.flip(p)) })
}

func (s *subject) Confirm(ctx context.Context, p keelwright.Part) error {
	return s.Store.Confirm(ctx, s.flip(p))
}

func (s *subject) Abort(ctx context.Context, p keelwright.Part) error {
	return retry(ctx, func() error { return s.Store.Abort(ctx, s.flip(p)) })
}

func (s *subject) Held(ctx context.Context) (own []keelwright.Part, err error) {
	all, err := s.Store.Held(ctx)
	for _, p := range all {
		if p.Tx.Epoch().Series&saltMask == s.salt {
			own = append(own, s.flip(p))
		}
	}
	return own, err
}

func (s *subject) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	var salted []keelwright.Epoch
	for _, floor := range floors {
		salted = append(salted, keelwright.Epoch{Series: floor.Series ^ s.salt, Number: floor.Number})
	}
	return retry(ctx, func() error { return s.Store.Forget(ctx, salted) })
}

func (s *subject) Count(service, key string) (int64, error) {
	var reply struct {
		Count *int64 `json:"count"`
	}
	if err := s.Call(s.ctx, "/count", map[string]string{"service": service, "key": s.key(key)}, &reply); err != nil {
		return 0, err
	}
	if reply.Count == nil {
		return 0, errors.New(`/count answered without a "count"`)
	}
	return *reply.Count, nil
}

func (s *subject) Crash() (storetest.Subject, error) {
	s.process.kill()
	return s, s.process.start(s.ctx)
}
