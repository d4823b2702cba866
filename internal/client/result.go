package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// A commit is a transaction that has committed, whose results may have yet to be fetched.
type commit struct {
	api.Result
	services []string
	whole    int               // so many of them, the first, keep a result
	decided  *protocol.Results // the results that came with the decision
}

// conclude gathers the results that did not come with the decision, as after a failover, and waits for
// the services if the caller has asked for that.
func (c *Client) conclude(ctx context.Context, done commit, readYourWrites bool) (api.Result, error) {
	var questions []Question
	if done.whole > 0 && done.Values == nil {
		done.Values = map[string][]byte{}
	}
	for i, service := range done.services {
		missing := i < done.whole
		if missing && done.decided != nil && i < len(done.decided.Values) {
			if value, ok := api.ResultInVote(done.decided.Values[i]); ok {
				done.Values[service], missing = value, false
			}
		}
		if missing {
			questions = append(questions, Question{Service: service, Kind: steps.Fetch, Fresh: !done.Repeated})
		} else if readYourWrites {
			questions = append(questions, Question{Service: service, Kind: steps.Await, Fresh: !done.Repeated})
		}
	}
	var got Answers
	if len(questions) > 0 {
		got = c.conn.Ask(ctx, done.ID, questions, done.Values)
	}
	if done.Repeated && readYourWrites { // a move may have taken the changes since
		for _, name := range done.services {
			if shard.Service(name) != name || slices.Contains(got.Sharded, name) {
				c.checkHeirs(ctx, done.ID, name, &got)
			}
		}
	}
	err := c.unapplied(ctx, done.Result, got, true)
	nameByService(done.Values, done.services)
	return done.Result, err
}

// Await is described at the root package's.
func (c *Client) Await(ctx context.Context, id api.ID, services ...string) (api.Result, error) {
	questions := make([]Question, len(services))
	for i, service := range services {
		if err := pki.CheckServiceName(service); err != nil {
			return api.Result{}, fmt.Errorf("%w: %w", api.ErrInvalid, err)
		}
		questions[i] = Question{Service: service, Kind: steps.Fetch}
	}
	if _, short := protocol.IDFromBytes(id).Short(); short {
		return c.awaitExpired(ctx, id, questions)
	}
	// A lookup has only the id, so it can wait for an acceptor that the commit did not need.
	if !c.conn.WasToldCommitted(protocol.IDFromBytes(id)) {
		switch outcome, err := c.Lookup(ctx, id); outcome {
		case api.Unknown:
			return api.Result{ID: id}, err
		case api.Aborted:
			return api.Result{ID: id}, &api.AbortedError{ID: id}
		case api.Expired:
			if api.HasResults(id) {
				return c.awaitExpired(ctx, id, questions)
			}
			return api.Result{ID: id}, &api.UnknownError{ID: id, Err: api.ErrExpired}
		}
	}
	result := api.Result{ID: id, Values: map[string][]byte{}}
	return result, c.askAllShards(ctx, result, questions, api.HasResults(id))
}

// awaitExpired is for a transaction whose outcome has expired, or went with its cluster when the stores were
// upgraded. Only a result shows that it committed, and an empty one does not: a plain store gives that for any id.
func (c *Client) awaitExpired(ctx context.Context, id api.ID, questions []Question) (api.Result, error) {
	result := api.Result{ID: id, Values: map[string][]byte{}}
	err := c.askAllShards(ctx, result, questions, true)
	for _, value := range result.Values {
		if len(value) > 0 {
			return result, err
		}
	}
	return api.Result{ID: id}, &api.UnknownError{ID: id, Err: cmp.Or(ctx.Err(), api.ErrExpired)}
}

// unapplied returns the error for what a commit's services have not given. If each result is owed, a missing one is an error.
func (c *Client) unapplied(ctx context.Context, r api.Result, got Answers, owed bool) error {
	switch {
	case len(got.Silent) == 0 && owed && len(got.NoResult) > 0:
		return &api.UnappliedError{ID: r.ID, Services: got.NoResult, Err: api.ErrExpired}
	case len(got.Silent) == 0:
		return nil
	case got.Err == nil && steps.WithholdsResult(got.Failure): // which casts no doubt on the changes
		return &api.UnappliedError{ID: r.ID, Services: got.Silent, Err: textOf(got.Failure)}
	case got.Err == nil && got.Failure.Cause == protocol.Stale:
		got.Err = fmt.Errorf("%w: %s", api.ErrExpired, got.Failure.Reason)
	case got.Err == nil:
		got.Err = textOf(got.Failure)
	}
	return &api.UnappliedError{ID: r.ID, Services: got.Silent, Err: c.classify(ctx, r.ID, got.Silent, got.Err)}
}

// textOf returns a failure's text alone, so that it matches no other error.
func textOf(why *protocol.Why) error { return errors.New(api.NewStepError(why).Error()) }
