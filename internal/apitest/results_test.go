package apitest_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/client"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/store/embedded"
)

func dialAs(ctx context.Context, t *testing.T, name string) *keelwright.Client {
	profile := t.TempDir() + "/client.toml"
	check(must(testCluster().Issuer.Client(name)).Save(profile))
	c := must(keelwright.Dial(ctx, profile))
	t.Cleanup(func() { c.Close() })
	return c
}

func wantAnothers(t *testing.T, got keelwright.Result, err error) {
	t.Helper()
	_, committed := errors.AsType[*keelwright.UnappliedError](err)
	if !committed || !strings.Contains(err.Error(), "a client of another name") || len(got.Values) > 0 {
		t.Errorf("a stranger got %+v, %v, and should be told only that it has committed", got, err)
	}
	if errors.Is(err, keelwright.ErrCannotTell) || errors.Is(err, keelwright.ErrLost) {
		t.Errorf("a stranger was told to doubt changes that the service has: %v", err)
	}
}

// readers are the clients that come second, after the desk.
var readers = map[string]struct {
	second string
	opts   []keelwright.Option
	reads  bool
}{
	"a stranger":           {"stranger", nil, false},
	"control, a replica":   {"desk", nil, true},
	"control, shared keys": {"stranger", []keelwright.Option{keelwright.WithSharedKeys()}, true},
}

// A stranger has found the id of the desk's order in a log.
func TestOnlyItsOwnClientFetchesAResultByItsID(t *testing.T) {
	for name, c := range readers {
		t.Run(name, func(t *testing.T) {
			ctx, _ := dial(t)
			p := serve(t, 1, counter, c.opts...)
			first := must(dialAs(ctx, t, "desk").Exec(ctx, []keelwright.Op{p.op("slot")}))
			got, err := dialAs(ctx, t, c.second).Await(ctx, first.ID, p.services[0])
			if !c.reads {
				wantAnothers(t, got, err)
			} else if err != nil || string(got.Values[p.services[0]]) != "1" {
				t.Errorf("Await = %+v, %v, want %+v", got, err, first)
			}
		})
	}
}

func TestAnyClientCanAwaitATransactionThatHasNoResult(t *testing.T) {
	ctx, desk := dial(t)
	p := serve(t, 1, counter)
	id := must(desk.Commit(ctx, p.op("slot")))
	if _, err := dialAs(ctx, t, "stranger").Await(ctx, id, p.services[0]); err != nil {
		t.Error(err)
	}
}

// A forgetful store has no receipt of one transaction, as after the cluster's retention.
type forgetful struct {
	*embedded.DB
	of *atomic.Pointer[keelwright.ID]
}

func (s forgetful) Confirm(ctx context.Context, part keelwright.Part) error {
	if id := s.of.Load(); id != nil && *id == part.Tx {
		return keelwright.ErrForgotten
	}
	return s.DB.Confirm(ctx, part)
}

// The result then stands in for the receipt, even for a client that only waits. A client of its own could read that reply.
func TestAResultThatOutlastsItsReceiptIsStillItsClients(t *testing.T) {
	ctx, desk := dial(t)
	var old atomic.Pointer[keelwright.ID]
	_, p := start(t, 1, counter, func(p *participant) keelwright.Store { return forgetful{p.DB, &old} })
	first := must(desk.Exec(ctx, []keelwright.Op{p.op("slot")}, keelwright.ReadYourWrites()))
	old.Store(&first.ID)

	stranger := dialAs(ctx, t, "stranger")
	got, err := stranger.Await(ctx, first.ID, p.services[0])
	wantAnothers(t, got, err)
	wait := steps.Outgoing{Service: p.services[0], Request: steps.Request{Kind: steps.Await, Data: first.ID[:]}}
	wait.MaxWait = keelwright.Lease * 10
	if reply := must((*client.Client)(stranger).Conn().Request(ctx, wait)); reply.Failure != nil || len(reply.Value) > 0 {
		t.Errorf("a stranger that waited was told %+v", reply)
	}
	if got := must(desk.Await(ctx, first.ID, p.services[0])); string(got.Values[p.services[0]]) != "1" {
		t.Errorf("its own client got %+v", got)
	}
}

// An ownerless store keeps a result as 3970b333 did.
type ownerless struct{ *embedded.DB }

type ownerlessWork struct{ keelwright.Work }

func (s ownerless) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	work, err := s.DB.Begin(ctx, service, info)
	return ownerlessWork{work}, err
}

func (w ownerlessWork) Claim(ctx context.Context, key keelwright.ClaimKey, value []byte) ([]byte, bool, error) {
	if key == api.OwnerKey(key) && value != nil {
		return nil, false, nil
	}
	return w.Work.Claim(ctx, key, value)
}

func TestAResultFromBeforeOwnersCanStillBeFetched(t *testing.T) {
	ctx, desk := dial(t)
	_, p := start(t, 1, counter, func(p *participant) keelwright.Store { return ownerless{p.DB} })
	first := must(desk.Exec(ctx, []keelwright.Op{p.op("slot")}))
	if got := must(desk.Await(ctx, first.ID, p.services[0])); string(got.Values[p.services[0]]) != "1" {
		t.Errorf("Await = %+v, want %+v", got, first)
	}
}
