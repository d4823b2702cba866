package baselines

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelwright/keelwright"
)

const (
	// leaseSeconds is the least that etcd grants with its default election timeout.
	leaseSeconds  = 2
	renewInterval = 250 * time.Millisecond
	// unrenewedLimit outlasts an election, after which etcd renews every lease. A boot that has been cut off for
	// longer must end, or it would begin the transactions that TCP delivers long after the network heals.
	unrenewedLimit = 3 * leaseSeconds * time.Second
	// requestLimit cuts short the wait for a request that went to a leader which has died. Left to
	// itself, etcd gives up on one after 7 s.
	requestLimit = time.Second
	retryPause   = 20 * time.Millisecond
	pipeline     = 8
)

var errLeaseLost = errors.New("its lease ran out")

// A lease is a boot's right to decide, and its id is the boot's series. In etcd there are:
//
//	boots/SERIES    while the lease lasts
//	decisions/ID    an outcome; written only while the boot's key exists
//
// So once a boot's key is gone its decisions are final, and any other coordinator takes over.
type lease struct {
	kv     pb.KVClient
	leases pb.LeaseClient
	id     int64
}

func bootKey(series uint64) []byte        { return fmt.Appendf(nil, "boots/%x", series) }
func decisionKey(id keelwright.ID) []byte { return append([]byte("decisions/"), id[:]...) }

// Open begins a boot of the coordinator that runs beside the member.
func (m *Member) Open(ctx context.Context) (Decisions, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*requestLimit)
	defer cancel()
	l := &lease{kv: pb.NewKVClient(m.conn), leases: pb.NewLeaseClient(m.conn)}
	granted, err := l.leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: leaseSeconds})
	if err != nil {
		return nil, fmt.Errorf("asking etcd for a lease: %w", err)
	}
	l.id = granted.ID
	_, err = l.kv.Put(ctx, &pb.PutRequest{Key: bootKey(l.series()), Lease: l.id})
	return l, err
}

func (l *lease) series() uint64 { return uint64(l.id) }
func (l *lease) depth() int     { return pipeline }
func (l *lease) close() error   { return nil }

// save writes the batch as one etcd transaction, which it is safe to repeat.
func (l *lease) save(ctx context.Context, batch []decided) error {
	txn := &pb.TxnRequest{Compare: []*pb.Compare{{
		Key: bootKey(l.series()), Target: pb.Compare_VERSION, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Version{},
	}}}
	for _, d := range batch {
		put := &pb.PutRequest{Key: decisionKey(d.id), Value: []byte{byte(d.outcome)}}
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	for ; ctx.Err() == nil; time.Sleep(retryPause) {
		if reply, err := l.attempt(ctx, txn); err == nil && reply.Succeeded {
			return nil
		} else if err == nil {
			return errLeaseLost
		}
	}
	return ctx.Err()
}

// past reads both keys at one revision, linearizably.
func (l *lease) past(ctx context.Context, id keelwright.ID) keelwright.Outcome {
	get := func(key []byte) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
	}
	reply, err := l.attempt(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{get(decisionKey(id)), get(bootKey(id.Epoch().Series))}})
	if err != nil {
		return keelwright.Unknown
	}
	if saved := reply.Responses[0].GetResponseRange().Kvs; len(saved) > 0 {
		return keelwright.Outcome(saved[0].Value[0])
	}
	if len(reply.Responses[1].GetResponseRange().Kvs) == 0 {
		return keelwright.Aborted
	}
	return keelwright.Unknown
}

func (l *lease) attempt(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	return l.kv.Txn(ctx, txn)
}

// maintain renews the lease. Renewals overlap, so that one held up by loss does not cost it.
func (l *lease) maintain(ctx context.Context) error {
	lost := newSignal()
	unrenewed := time.AfterFunc(unrenewedLimit, lost.raise)
	defer unrenewed.Stop()
	for ticks := time.Tick(renewInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-lost:
			return errLeaseLost
		case <-ticks:
			go l.renew(ctx, lost, unrenewed)
		}
	}
}

func (l *lease) renew(ctx context.Context, lost signal, unrenewed *time.Timer) {
	ctx, cancel := context.WithTimeout(ctx, leaseSeconds*time.Second)
	defer cancel()
	s, err := l.leases.LeaseKeepAlive(ctx)
	if err != nil || s.Send(&pb.LeaseKeepAliveRequest{ID: l.id}) != nil {
		return
	}
	if reply, err := s.Recv(); err == nil && reply.TTL <= 0 {
		lost.raise()
	} else if err == nil {
		unrenewed.Reset(unrenewedLimit)
	}
}
