// Package lost lists the commits that a restored store lacks, and looks idempotency keys up. Package loss has the stages.
package lost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/client"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// answerWait is how long a service has for one question, which may take hundreds of reads of its store.
const answerWait = 30 * time.Second

// An Operator asks the acceptors by their admin API, and the services through them.
type Operator struct {
	// Progress, if set, is told what a long wait is for.
	Progress func(string)
	// Without names the stores that are gone for good. Any other may come back with its keys, even if it is revoked.
	Without []string

	admin    *admin.Client
	client   *keelwright.Client
	services []admin.ServiceSummary
}

// Connect needs a profile that has come from a file.
func Connect(ctx context.Context, inspector *admin.Client) (*Operator, error) {
	answers := inspector.Status(ctx)
	if !slices.ContainsFunc(answers, func(a admin.Answer[admin.Status]) bool { return a.View != nil && a.View.Serving }) {
		return nil, errors.New("no acceptor is serving, so no service can be asked: see `keelwright status`")
	}
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	c, err := keelwright.Dial(ctx, inspector.Profile().Path())
	o := &Operator{admin: inspector, client: c, services: admin.SummariseServices(answers)}
	return o, err
}

// Close disconnects.
func (o *Operator) Close() error { return o.client.Close() }

// Stores returns the stores that a name stands for: a service's shards, or one later shard. The empty name stands for all.
func (o *Operator) Stores(name string) (stores []string, err error) {
	if name != "" {
		if err := pki.CheckServiceName(name); err != nil {
			return nil, err
		}
	}
	for _, s := range o.services {
		if (name == "" || s.Name == name || shard.Service(s.Name) == name) && !slices.Contains(o.Without, s.Name) {
			stores = append(stores, s.Name)
		}
	}
	if len(stores) == 0 && name != "" {
		return nil, fmt.Errorf("the acceptors know of no service %q: see `keelwright status`", name)
	}
	return stores, nil
}

func (o *Operator) ask(ctx context.Context, store string, q loss.Question) (a loss.Answer, err error) {
	body, err := json.Marshal(q)
	if err != nil {
		return a, err
	}
	reply, err := (*client.Client)(o.client).Conn().Request(ctx, steps.Outgoing{
		Service: store, MaxWait: answerWait, Request: steps.Request{Kind: steps.Operate, Data: body},
	})
	switch why := reply.Failure; {
	case err != nil:
		return a, err
	case why == nil:
		return a, json.Unmarshal(reply.Value, &a)
	case why.Cause == protocol.Unreachable:
		return a, fmt.Errorf("%s is not connected: start it, and if its store is refused, give it the generation that its error names. If it is gone for good, give --without %[1]s", store)
	case why.Cause == protocol.Invalid:
		return a, fmt.Errorf("%s cannot be asked, most likely because it or the acceptors are of an earlier release (%s)", store, printable.String(why.Reason))
	case why.Cause == protocol.Failed:
		return a, fmt.Errorf("%s: %s", store, printable.String(why.Reason))
	}
	return a, fmt.Errorf("%s did not answer in time: read its log", store)
}
