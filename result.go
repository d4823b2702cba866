package keelwright

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// A Result describes a transaction that has committed.
type Result struct {
	ID ID // zero if the function of [Client.Run] left no service with anything to commit

	// Values has each service's result under its name. For Run that is the result of the service's
	// last step, and there are also the values of [SetResult].
	Values map[string][]byte

	// Repeated is set if this call applied nothing, because an earlier one with the same [Key] had
	// committed. The other fields are then that one's.
	Repeated bool
}

// An UnappliedError reports that a transaction has committed, but that some of its services did not
// say in time that they had applied their parts, or did not give their results. They will apply them,
// so do not repeat the work. It comes with the rest of the [Result], and matches none of [ErrAborted],
// [ErrRefused], [ErrInvalid] and [ErrUnknown].
type UnappliedError struct {
	ID       ID
	Services []string
	Err      error // why the wait ended: the context's error or [ErrClosed]; or [ErrExpired] for a result
}

func (e *UnappliedError) Error() string {
	return fmt.Sprintf("transaction %s committed, so do not repeat the work, but %s did not confirm it or return a result (%v)", e.ID, strings.Join(e.Services, ", "), e.Err)
}

// Unwrap returns why the wait ended.
func (e *UnappliedError) Unwrap() error { return e.Err }

// A commit is a transaction that has committed, whose results may have yet to be fetched.
type commit struct {
	Result
	services []string
	whole    int               // so many of them, the first, keep a result
	rode     *protocol.Results // those that came with the decision
}

// conclude gathers the results that did not come with the decision, as after a failover, and waits for
// the services if the caller has asked for that.
func (c *Client) conclude(ctx context.Context, done commit, readYourWrites bool) (Result, error) {
	var questions []question
	if done.whole > 0 && done.Values == nil {
		done.Values = map[string][]byte{}
	}
	for i, service := range done.services {
		rode := done.rode != nil && i < len(done.rode.Values) && done.rode.Values[i] != ""
		if i < done.whole && rode {
			done.Values[service] = []byte(done.rode.Values[i][len(hasResult):])
		}
		if i < done.whole && !rode {
			questions = append(questions, question{service, steps.Fetch})
		} else if readYourWrites {
			questions = append(questions, question{service, steps.Await})
		}
	}
	expired, err := c.ask(ctx, done.Result, questions)
	if err == nil && len(expired) > 0 {
		err = &UnappliedError{done.ID, expired, ErrExpired}
	}
	return done.Result, err
}

// Await waits for a transaction's outcome, as [Client.Lookup] does. If it has committed, Await also waits
// until the given services of it have applied their parts, and returns the results that they keep: those
// of [Client.Exec] and [Client.BeginWithResults]. A service that keeps none is left out of the values.
func (c *Client) Await(ctx context.Context, id ID, services ...string) (Result, error) {
	questions := make([]question, len(services))
	for i, service := range services {
		if err := pki.CheckServiceName(service); err != nil {
			return Result{}, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		questions[i] = question{service, steps.Fetch}
	}
	switch outcome, err := c.Lookup(ctx, id); outcome {
	case Unknown:
		return Result{ID: id}, err
	case Aborted:
		return Result{ID: id}, &AbortedError{ID: id}
	case Expired:
		return Result{ID: id}, &UnknownError{id, ErrExpired}
	}
	result := Result{ID: id, Values: map[string][]byte{}}
	_, err := c.ask(ctx, result, questions)
	return result, err
}

type question struct {
	service string
	kind    steps.Kind
}

// ask puts questions about a commit to its services, all at once, and adds what it fetches to the
// result's values. It returns the services that have no result to fetch.
func (c *Client) ask(ctx context.Context, r Result, questions []question) (none []string, err error) {
	if len(questions) == 0 {
		return nil, nil
	}
	type answer struct {
		question
		steps.Reply
	}
	answers, requests := make(chan answer, len(questions)), make([]*steps.Outgoing, len(questions))
	var silent []string
	for i, q := range questions {
		silent = append(silent, q.service)
		requests[i] = &steps.Outgoing{
			Service: q.service, Request: steps.Request{Kind: q.kind, Data: r.ID[:]},
			Via:  protocol.SeriesID(r.ID.Epoch().Series).OpeningAcceptor(), // so that it follows the decision
			Done: func(reply steps.Reply) { answers <- answer{q, reply} },
		}
	}
	c.send(requests...)
	var failure error
	for left := len(questions); left > 0 && err == nil; left-- {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-c.closed:
			err = ErrClosed
		case a := <-answers:
			if a.Failure != nil {
				failure = fmt.Errorf("%s", newStepError(a.Failure))
				continue
			}
			i := slices.Index(silent, a.service)
			if silent = slices.Delete(silent, i, i+1); a.Found {
				r.Values[a.service] = append([]byte{}, a.Value...)
			} else if a.kind == steps.Fetch {
				none = append(none, a.service)
			}
		}
	}
	if len(silent) == 0 {
		return none, nil
	}
	c.runner.Do(func(time.Duration) {
		for _, o := range requests {
			c.caller.Abandon(o)
		}
	})
	return none, &UnappliedError{r.ID, silent, cmp.Or(err, failure)}
}
