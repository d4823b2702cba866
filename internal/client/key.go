package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// MaxKeyBytes is the size of the longest idempotency key.
const MaxKeyBytes = 256

// Key is described at the root package's.
func Key(service, key string) TxOption {
	return func(p *plan) { p.keyed, p.keyService, p.key = true, service, key }
}

// Fingerprint is described at the root package's.
func Fingerprint(request []byte) TxOption {
	sum := sha256.Sum256(request)
	return func(p *plan) { p.request = sum[:digestBytes] }
}

// digestBytes is how much a key's record has of the hash of its request.
const digestBytes = 16

func (p *plan) checkKey() error {
	if !p.keyed && p.request != nil {
		return fmt.Errorf("%w: a fingerprint needs a key", api.ErrInvalid)
	} else if !p.keyed {
		return nil
	}
	if !p.isRepair() {
		return checkKeyAt(p.keyService, p.key)
	}
	repair, err := loss.ParseRepair(p.key)
	if err == nil && repair.Key != "" {
		err = checkKeyAt(repair.KeyService, repair.Key)
	}
	return cmp.Or(err, checkKeyAt(p.keyService, loss.RepairKey(repair.Lost)))
}

func checkKeyAt(service, key string) error {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return fmt.Errorf("%w: an idempotency key has 1 to %d bytes, and this one has %d", api.ErrInvalid, MaxKeyBytes, len(key))
	}
	if err := pki.CheckServiceName(service); err != nil {
		return fmt.Errorf("%w: %w", api.ErrInvalid, err)
	}
	return nil
}

// firstTry looks for an earlier commit after our own tries have failed, perhaps because of it. If
// there has been none, it returns their error. It waits while another try has the key reserved.
func (c *Client) firstTry(ctx context.Context, p *plan, failure error) (commit, error) {
	p.sawCopy = false
	done, err := c.findEarlier(ctx, p, failure)
	if p.sawCopy {
		// We hold no reservation, so the copy may be of a try that has committed since the key was found free. The key is
		// lost, or has expired, only if its store lacks it after the copy has been seen.
		return c.findEarlier(ctx, p, failure)
	}
	return done, err
}

func (c *Client) findEarlier(ctx context.Context, p *plan, failure error) (commit, error) {
	var reply steps.Reply
	var err error
	for again := true; again; again = err == nil && reply.Failure != nil && c.follow(ctx, p, *reply.Failure) {
		c.locateKey(ctx, p)
		reply, err = c.putQuestion(ctx, steps.Outgoing{
			Service: p.keyService, Request: steps.Request{Kind: steps.Check, Data: []byte(p.key)}, Sheddable: true, GivesWay: wasShed(failure), Waited: time.Since(p.began),
		})
	}
	switch why := reply.Failure; {
	case err != nil:
		return commit{}, &api.UnknownError{Err: err}
	case steps.IsPlainStore(reply, api.ErrPlainStore.Error()):
		return commit{}, fmt.Errorf("%w: service %q, which is to keep the key: %s", api.ErrInvalid, why.Service, why.Reason)
	case why != nil: // even "no such service", which an acceptor also says if it has lost its disk while the service is away
		return commit{}, &api.UnknownError{Err: textOf(why)}
	case reply.Found:
		return c.recall(ctx, p, reply.Value)
	}
	if p.doubt = steps.DecodeDoubt(reply.Value); p.doubt != nil {
		if done, err := c.checkCopies(ctx, p); err != nil || done.Repeated {
			return done, err
		}
	}
	return commit{}, failure
}

// wasShed reports whether a try failed as it may under overload, where leases end too. To ask a full service about each of those would shed no load.
func wasShed(err error) bool {
	aborted, _ := err.(*api.AbortedError)
	refused, _ := err.(*api.RefusedError)
	return aborted != nil && (aborted.Cause == api.CauseBusy || aborted.Cause == api.CauseTimeout || aborted.Cause == api.CauseConflict) || refused != nil && refused.Cause == api.CauseBusy
}

func (c *Client) askAboutKey(ctx context.Context, service, key string, slot shard.Slot) (steps.Reply, error) {
	return c.putQuestion(ctx, steps.Outgoing{Service: service, Request: steps.Request{Kind: steps.Check, Slot: slot, Data: []byte(key)}})
}

// putQuestion gives a store that fails a second in which to mend. The question changes nothing, so it may be repeated.
func (c *Client) putQuestion(ctx context.Context, question steps.Outgoing) (steps.Reply, error) {
	question.MaxWait = math.MaxInt64
	for began := time.Now(); ; {
		reply, err := c.conn.Request(ctx, question)
		if err != nil || reply.Failure == nil || reply.Failure.Cause != protocol.Failed || time.Since(began) >= flow.OutageAfter {
			return reply, err
		}
		select {
		case <-ctx.Done():
			return reply, nil
		case <-time.After(flow.OutageAfter / MaxTries):
		}
	}
}

// digestOf is the same for the same operations, in any order and at whichever shards.
func digestOf(ops []protocol.Op) []byte {
	each := make([]string, len(ops))
	for i, op := range ops {
		each[i] = fmt.Sprintf("%s %x", shard.Service(op.Service), sha256.Sum256(op.Payload))
	}
	slices.Sort(each)
	sum := sha256.Sum256([]byte(strings.Join(each, " ")))
	return sum[:digestBytes]
}

// differsFrom reports whether a key's record is plainly of another request. That of a Run with no fingerprint shows only its services.
func (p *plan) differsFrom(record steps.Record) bool {
	if p.request != nil && record.Request != nil {
		return !bytes.Equal(p.request, record.Request)
	}
	return record.Whole == 0 && slices.ContainsFunc(p.ops, func(op protocol.Op) bool {
		return !slices.ContainsFunc(record.Services, func(name string) bool { return shard.Service(name) == shard.Service(op.Service) })
	})
}

func (p *plan) readKept(kept []byte) (commit, error) {
	id, record, err := steps.DecodeKept(kept)
	if err != nil {
		return commit{}, &api.UnknownError{Err: fmt.Errorf("what is kept under the key cannot be read: %w", err)}
	}
	if p.request != nil && bytes.Equal(record.Request, steps.UnstatedRequest) {
		return commit{}, &api.UnknownError{Err: fmt.Errorf("the key has committed in %v, which was lost and has been repaired, and nothing shows whether that was this request. "+
			"This try has applied nothing", api.ID(id.Bytes()))}
	}
	if !p.isRepair() && p.differsFrom(record) {
		return commit{}, &api.UnknownError{Err: fmt.Errorf("%w, in transaction %s", api.ErrKeyReused, api.ID(id.Bytes()))}
	}
	return commit{Result: api.Result{ID: id.Bytes(), Values: record.Values, Repeated: true}, services: record.Services, whole: record.Whole}, nil
}
