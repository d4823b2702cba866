package stream

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/propagation"
	"github.com/keelwright/keelwright/internal/shard"
)

// joinLimit is how long the agent remembers a joined request. The lease frees its locks long before, but
// a handler that is merely late should still get receipts, which tell its caller to try again.
const joinLimit = time.Minute

// join admits an HTTP request that carries a ticket, as kwhttp does.
func (c *connection) join(r *Request) *Error {
	if c.Service == nil {
		return malformed("this agent takes no joined calls: start it with --service and --postgres")
	} else if err := checkRequestLine(r); err != nil {
		return err
	} else if !c.hasRoom() {
		c.reply(r, refusal(errors.New("the service's agent is stopping, or has too many requests in progress")))
		return nil
	}
	c.spawn(func() {
		limit, cancel := context.WithTimeout(c.ctx, joinLimit)
		defer cancel()
		ctx, call, err := c.Service.Admit(c.asCaller(limit), r.Ticket, r.Request)
		if err != nil {
			c.reply(r, refusal(err))
			return
		}
		s := c.scopes.add(ctx, c, joinedRequest, nil, (*scope).enlist)
		c.reply(r, &Message{Scope: s.token, Loan: call.Work().(*work).loanNumber(), Service: shard.Service(call.Service()), Client: keelwright.ClientName(ctx)})
		end := c.await(s, limit.Done())
		receipts, _ := call.End(end.err) // they carry any error to the caller
		if end.request != nil {
			end.from.reply(end.request, &Message{Headers: map[string]string{
				propagation.ReceiptsHeader: base64.RawURLEncoding.EncodeToString(receipts),
				"cache-control":            "no-store", // the response shows changes that may never commit
			}})
		}
	})
	return nil
}

func checkRequestLine(r *Request) *Error {
	if method, target, _ := strings.Cut(r.Request, " "); method == "" || !strings.HasPrefix(target, "/") {
		return malformed(`"request" must be a method, a space, and a path with its query, such as "POST /slots?n=3", and it is %.80q`, r.Request)
	}
	return nil
}

// refusal is the whole HTTP response to a request that did not join.
func refusal(err error) *Message {
	why := propagation.RefusalOf(err)
	m := &Message{Status: why.Status(), Body: err.Error() + "\n",
		Headers: map[string]string{propagation.RefusalHeader: string(why), "content-type": "text/plain; charset=utf-8"}}
	if why == propagation.Elsewhere { // behind a load balancer that works by connections, the next try needs a new one
		m.Headers["connection"] = "close"
	}
	return m
}

// An outgoing is an HTTP call that the library is making.
type outgoing struct {
	service string
	route   *propagation.Route
	ticket  string
	done    func(keelwright.Receipts, error) // nil once it has been called
}

// call gives the headers for an HTTP call. From now on the try cannot commit without that call's receipts.
func (s *scope) call(r *pending) *Message {
	if err := checkRequestLine(r.Request); err != nil {
		return &Message{Error: err}
	}
	if s.kind == payloadHandler {
		return &Message{Error: malformed("a handler of payloads cannot call further services")}
	}
	if err := s.approach(r.Service); err != nil {
		return &Message{Error: callError(r.Service, err)}
	}
	caller := keelwright.From(s.ctx)
	op := OpFor(r.Service, nil)
	r.Service = op.Service
	route := propagation.NewRoute(keelwright.By(s.ctx, op.By), caller, r.Service)
	done := caller.Calling()
	ticket, err := route.Ticket(r.Request.Request)
	if err != nil {
		done(nil, err)
		return &Message{Error: callError(r.Service, err)}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &outgoing{service: r.Service, route: route, ticket: ticket, done: done}
	s.calls = append(s.calls, o)
	return o.next(&Message{Call: uint64(len(s.calls))}, s.owner.ShardHosts)
}

// next adds what the library needs for the call's next try.
func (o *outgoing) next(m *Message, hosts ShardHosts) *Message {
	m.Headers = map[string]string{}
	o.route.SetHeaders(o.ticket, func(name, value string) { m.Headers[name] = value })
	m.Host = hosts.of(o.service, m.Headers[propagation.ShardHeader])
	return m
}

// called takes what came of sending a call.
func (s *scope) called(r *pending) *Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.Call == 0 || r.Call > uint64(len(s.calls)) || s.calls[r.Call-1].done == nil {
		return &Message{Error: malformed("the scope has no call %d in progress", r.Call)}
	}
	o := s.calls[r.Call-1]
	reply := propagation.Reply{Receipts: r.Receipts, Refusal: propagation.Refusal(r.Refusal), Err: errors.New(cmp.Or(r.Detail, "no detail was given"))}
	if r.Status != 0 {
		reply.Answer = propagation.AnswerOf(r.Status)
	}
	if o.route.Again(reply) {
		return o.next(&Message{Again: true}, s.owner.ShardHosts)
	}
	if reply.Refusal == propagation.Unavailable {
		s.pass.noteBusy(o.service)
	}
	receipts, err := reply.Outcome(o.service)
	o.done(receipts, err)
	if o.done = nil; err != nil {
		return &Message{Error: callError(o.service, err)}
	}
	return &Message{}
}
