package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// askAllShards asks about a commit by names that a caller has given, and adds what it fetches to the result's values.
// A first shard has its service's name, which here stands for every shard that took part.
func (c *Client) askAllShards(ctx context.Context, r api.Result, questions []Question, owed bool) error {
	if len(questions) == 0 {
		return nil
	}
	got := c.conn.Ask(ctx, r.ID, questions, r.Values)
	for _, q := range questions {
		if shard.Service(q.Service) != q.Service {
			c.checkHeirs(ctx, r.ID, q.Service, &got)
		}
	}
	for _, service := range got.Sharded {
		is := func(name string) bool { return name == service }
		names, err := c.shardsThatTookPart(ctx, r.ID, service, !slices.ContainsFunc(got.Silent, is))
		for i := 0; i < len(names) && err == nil; i++ {
			err = c.conn.Routes.CheckHeirs(ctx, names[i], c.conn.WasToldCommitted(protocol.IDFromBytes(r.ID)))
		}
		if err == nil && slices.Equal(names, []string{service}) {
			continue
		}
		got.Silent, got.NoResult = slices.DeleteFunc(got.Silent, is), slices.DeleteFunc(got.NoResult, is)
		if len(r.Values[service]) == 0 { // any other is from the service's only payload, whatever has become of the rest
			delete(r.Values, service)
		}
		all := Answers{Silent: []string{service}, Err: err}
		if err == nil {
			all = c.askShards(ctx, r, service, names)
		}
		got.Silent, got.NoResult = append(got.Silent, all.Silent...), append(got.NoResult, all.NoResult...)
		got.Err, got.Failure = cmp.Or(got.Err, all.Err), cmp.Or(all.Failure, got.Failure)
	}
	return c.unapplied(ctx, r, got, owed)
}

// checkHeirs takes back a shard's confirmation of its part, unless every slot that it has given away has an owner.
func (c *Client) checkHeirs(ctx context.Context, id api.ID, name string, got *Answers) {
	if slices.Contains(got.Silent, name) {
		return
	}
	if err := c.conn.Routes.CheckHeirs(ctx, name, c.conn.WasToldCommitted(protocol.IDFromBytes(id))); err != nil {
		got.Silent, got.Err = append(got.Silent, name), err
	}
}

// askShards waits for a service's parts. The first in the transaction's order ran any payload, so it has the service's result.
func (c *Client) askShards(ctx context.Context, r api.Result, service string, names []string) Answers {
	questions, values := []Question{{Service: names[0], Kind: steps.Fetch}}, map[string][]byte{}
	for _, name := range names[1:] {
		questions = append(questions, Question{Service: name, Kind: steps.Await})
	}
	got := c.conn.Ask(ctx, r.ID, questions, values)
	if value, has := values[names[0]]; has {
		r.Values[service] = value
	}
	return got
}

// shardsThatTookPart returns the names of a service's parts of a commit, in the transaction's order.
// If no shard has a record of one, it returns the first shard's, whose answer then stands for all.
func (c *Client) shardsThatTookPart(ctx context.Context, id api.ID, service string, firstHasPart bool) ([]string, error) {
	lowest := service
	if !firstHasPart {
		var err error
		if lowest, err = c.laterShardWithPart(ctx, id, service); lowest == "" {
			return []string{service}, err
		}
	}
	if !protocol.IDFromBytes(id).SpansShards() {
		return []string{lowest}, nil
	}
	reply, err := c.askAboutKey(ctx, lowest, string(id[:]), shard.List)
	names := strings.Fields(string(reply.Value))
	switch {
	case err != nil:
		return nil, err
	case reply.Failure != nil:
		return nil, textOf(reply.Failure)
	case !slices.Contains(names, lowest) || len(names) > api.MaxServices || slices.ContainsFunc(names, func(name string) bool { return shard.Service(name) != service }):
		return nil, fmt.Errorf("%w: %s has applied a part, but no shard has the list of those that took part: "+
			"one has lost its part, as in a restore from a backup, or the retention has passed", api.ErrExpired, lowest)
	}
	return names, nil
}

// laterShardWithPart returns the lowest shard after the first that has applied a part of a commit, if any has.
func (c *Client) laterShardWithPart(ctx context.Context, id api.ID, service string) (string, error) {
	for n, shards := 1, 1; ; n++ {
		table, err := c.conn.Routes.AwaitTable(ctx, shard.Name(service, n-1))
		if err != nil {
			return "", fmt.Errorf("asking %s for further shards: %w", shard.Name(service, n-1), err)
		}
		if shards = max(shards, table.Shards()); n == shards {
			return "", nil
		}
		name := shard.Name(service, n)
		switch got := c.conn.Ask(ctx, id, []Question{{Service: name, Kind: steps.Await}}, nil); {
		case got.Err != nil:
			return "", got.Err
		case got.Failure == nil:
			return name, nil
		case !steps.LacksReceipt(got.Failure) && got.Failure.Cause != protocol.Stale: // those say that it has no record
			return "", textOf(got.Failure)
		}
	}
}
