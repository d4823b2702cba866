package agent

import (
	"context"
	"errors"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/keelwright/keelwright"
	pb "github.com/keelwright/keelwright/api/keelwright/v1"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

const (
	defaultWait = 10 * time.Second
	maxWait     = time.Minute
)

// transactions implements the API with the SDK.
type transactions struct {
	client *keelwright.Client
	begun  begun
}

func newTransactions(client *keelwright.Client) *transactions {
	return &transactions{client, begun{entries: map[keelwright.ID]entry{}, room: maxBegunBytes}}
}

func (s *transactions) Begin(ctx context.Context, req *pb.BeginRequest) (*pb.BeginResponse, error) {
	ops := make([]keelwright.Op, len(req.Ops))
	for i, op := range req.Ops {
		ops[i] = stream.OpFor(op.Service, op.GetPayload())
		if text := op.GetText(); text != "" {
			ops[i].Payload = []byte(text)
		}
	}
	tx, err := s.client.Begin(ctx, ops...)
	switch {
	case errors.Is(err, keelwright.ErrInvalid):
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeUnavailable, err)
	case !s.begun.add(tx):
		return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("nothing happened: the agent holds too many transactions that were begun and not answered"))
	}
	response := &pb.BeginResponse{Id: tx.ID().String()}
	if req.Copy {
		response.Copy, err = tx.MarshalBinary()
	}
	return response, err
}

func (s *transactions) Submit(ctx context.Context, req *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	id, err := keelwright.ParseID(req.Id)
	if err != nil {
		return answer(err), nil
	}
	ctx, cancel := withWait(ctx, req.Wait)
	defer cancel()
	held, ok := s.begun.find(id)
	switch {
	case !ok && !s.begun.borrow(len(req.Copy)):
		return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("the outcome is unknown, so submit it again: the agent holds too many transactions to take this copy"))
	case !ok:
		defer s.begun.borrow(-len(req.Copy))
		return answer(s.settle(ctx, id, req.Copy)), nil
	case held.refusal != nil:
		return answer(held.refusal), nil
	}
	req.Copy = nil // which nothing has been charged for
	switch err = s.client.Submit(ctx, held.tx); {
	case errors.Is(err, keelwright.ErrRefused), errors.Is(err, keelwright.ErrInvalid):
		s.begun.refuse(id, err)
	case !errors.Is(err, keelwright.ErrUnknown):
		s.begun.forget(id)
	}
	return answer(err), nil
}

// settle stands in for submitting a transaction that we do not hold. Another agent, or this one
// before a restart, may have sent it, so the answer is never "refused" or "invalid".
//
// An id names only the first service, so a lookup may have to wait for an acceptor that is away. A copy
// names them all. One that is damaged is ignored.
func (s *transactions) settle(ctx context.Context, id keelwright.ID, saved []byte) error {
	if tx := new(keelwright.Transaction); tx.UnmarshalBinary(saved) == nil && tx.ID() == id {
		if err := s.client.Submit(ctx, tx); !errors.Is(err, keelwright.ErrRefused) && !errors.Is(err, keelwright.ErrInvalid) {
			return err
		}
	}
	switch outcome, err := s.client.Lookup(ctx, id); outcome {
	case keelwright.Committed:
		return nil
	case keelwright.Aborted:
		return &keelwright.AbortedError{ID: id, Cause: keelwright.CauseAbandoned}
	case keelwright.Expired:
		return &keelwright.UnknownError{ID: id, Err: keelwright.ErrExpired}
	default:
		return err
	}
}

func (s *transactions) Lookup(ctx context.Context, req *pb.LookupRequest) (*pb.LookupResponse, error) {
	id, err := keelwright.ParseID(req.Id)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	ctx, cancel := withWait(ctx, req.Wait)
	defer cancel()
	outcome, _ := s.client.Lookup(ctx, id) // the error only accompanies Unknown
	return &pb.LookupResponse{Outcome: outcomes[outcome]}, nil
}

func withWait(ctx context.Context, wait *durationpb.Duration) (context.Context, context.CancelFunc) {
	if d := wait.AsDuration(); d > 0 {
		return context.WithTimeout(ctx, min(d, maxWait))
	}
	return context.WithTimeout(ctx, defaultWait)
}

// answer translates what the SDK's Submit returns. What it does not recognise is unknown, the
// one answer that is never wrong.
func answer(err error) *pb.SubmitResponse {
	if err == nil {
		return &pb.SubmitResponse{Answer: pb.Answer_ANSWER_COMMITTED}
	}
	r := &pb.SubmitResponse{Message: err.Error()}
	if aborted, ok := errors.AsType[*keelwright.AbortedError](err); ok {
		r.Answer, r.Cause, r.Service, r.Reason = pb.Answer_ANSWER_ABORTED, causes[aborted.Cause], aborted.Service, aborted.Reason
	} else if refused, ok := errors.AsType[*keelwright.RefusedError](err); ok {
		r.Answer, r.Cause, r.Service, r.RetryAfter = pb.Answer_ANSWER_REFUSED, causes[refused.Cause], refused.Service, durationpb.New(refused.RetryAfter)
	} else if errors.Is(err, keelwright.ErrInvalid) {
		r.Answer = pb.Answer_ANSWER_INVALID
	} else {
		r.Answer, r.Expired = pb.Answer_ANSWER_UNKNOWN, errors.Is(err, keelwright.ErrExpired)
	}
	// A reason is a service's bytes, perhaps cut short in mid-character, and protobuf will not
	// encode a string that is not UTF-8.
	r.Reason, r.Message = strings.ToValidUTF8(r.Reason, "\uFFFD"), strings.ToValidUTF8(r.Message, "\uFFFD")
	return r
}

var outcomes = map[keelwright.Outcome]pb.Outcome{
	keelwright.Unknown:   pb.Outcome_OUTCOME_UNKNOWN,
	keelwright.Committed: pb.Outcome_OUTCOME_COMMITTED,
	keelwright.Aborted:   pb.Outcome_OUTCOME_ABORTED,
	keelwright.Expired:   pb.Outcome_OUTCOME_EXPIRED,
}

var causes = map[keelwright.Cause]pb.Cause{
	keelwright.CauseAbandoned:   pb.Cause_CAUSE_ABANDONED,
	keelwright.CauseDeclined:    pb.Cause_CAUSE_DECLINED,
	keelwright.CauseConflict:    pb.Cause_CAUSE_CONFLICT,
	keelwright.CauseFailed:      pb.Cause_CAUSE_FAILED,
	keelwright.CauseTimeout:     pb.Cause_CAUSE_TIMEOUT,
	keelwright.CauseUnreachable: pb.Cause_CAUSE_UNREACHABLE,
	keelwright.CauseBusy:        pb.Cause_CAUSE_BUSY,
	keelwright.CauseNoQuorum:    pb.Cause_CAUSE_NO_QUORUM,
	keelwright.CauseStale:       pb.Cause_CAUSE_STALE,
	keelwright.CauseContended:   pb.Cause_CAUSE_CONTENDED,
}
