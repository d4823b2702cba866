package stream

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/propagation"
	"github.com/keelwright/keelwright/internal/service"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/ticket"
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
	} else if c.stopping.Load() {
		c.reply(r, refusal(api.UncheckedError("the service's agent is stopping")))
		return nil
	} else if !c.hasRoom() {
		c.reply(r, refusal(errors.New("the service's agent has too many requests in progress")))
		return nil
	}
	c.spawn(func() {
		limit, cancel := context.WithTimeout(c.ctx, joinLimit)
		defer cancel()
		body := &ticket.Body{Seal: ticket.Seal(r.Seal), Received: ticket.Seal(r.Received)}
		ctx, call, err := (*service.Service)(c.Service).Admit(c.asCaller(limit), r.Ticket, r.Request, body)
		if errors.Is(err, ticket.ErrBodyUnread) {
			c.reply(r, &Message{Read: true})
			return
		} else if err != nil {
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
	*propagation.Outgoing
	service string
	seal    string
	ended   bool
}

// call gives the headers for an HTTP call. From now on the try cannot commit without that call's receipts.
func (s *scope) call(r *pending) *Message {
	if err := checkRequestLine(r.Request); err != nil {
		return &Message{Error: err}
	}
	if s.kind == payloadHandler {
		return &Message{Error: malformed("a handler of payloads cannot call further services")}
	}
	seal := ticket.Seal(r.Seal)
	if err := seal.Validate(); err != nil {
		return &Message{Error: malformed(`a call needs the "seal" of its body, and %.80q is none: %v`, r.Seal, err)}
	}
	if err := s.approach(r.Service); err != nil {
		return &Message{Error: callError(r.Service, err)}
	}
	caller := keelwright.From(s.ctx)
	op := OpFor(r.Service, nil)
	r.Service = op.Service
	call, err := propagation.Begin(keelwright.By(s.ctx, op.By), caller, r.Service, seal.On(r.Request.Request), func() {})
	if err != nil {
		return &Message{Error: callError(r.Service, err)}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &outgoing{Outgoing: call, service: r.Service, seal: r.Seal}
	s.calls = append(s.calls, o)
	s.unended.Add(1)
	return o.next(&Message{Call: uint64(len(s.calls))}, s.owner.ShardHosts)
}

// next adds what the library needs for the call's next try.
func (o *outgoing) next(m *Message, hosts ShardHosts) *Message {
	m.Headers = map[string]string{propagation.SealHeader: o.seal}
	o.SetHeaders(o.Ticket, func(name, value string) { m.Headers[name] = value })
	m.Host = hosts.of(o.service, m.Headers[propagation.ShardHeader])
	return m
}

// called takes what came of sending a call.
func (s *scope) called(r *pending) *Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, reply := s.callOf(r.Request)
	if o == nil && s.gaveUp { // a report that it has been given up may overtake its first
		return &Message{Error: scopeEnded(r.Request)}
	} else if o == nil {
		return &Message{Error: malformed("the scope has no call %d in progress", r.Call)}
	}
	if o.Again(reply) {
		return o.next(&Message{Again: true}, s.owner.ShardHosts)
	}
	if reply.Refusal == propagation.Unavailable {
		s.pass.noteBusy(o.service)
	}
	if err := s.endCall(o, reply, nil); err != nil {
		return &Message{Error: callError(o.service, err)}
	}
	return &Message{}
}

func (s *scope) endCall(o *outgoing, reply propagation.Reply, givenUp error) error {
	o.ended = true
	s.unended.Add(-1)
	return o.End(reply, givenUp)
}

// callOf returns the call that a called is about, if that is in progress, and its reply. The lock is held.
func (s *scope) callOf(r *Request) (*outgoing, propagation.Reply) {
	reply := propagation.Reply{Receipts: r.Receipts, Refusal: propagation.Refusal(r.Refusal), Err: errors.New(cmp.Or(r.Detail, "no detail was given"))}
	if r.Status != 0 {
		reply.Answer = propagation.AnswerOf(r.Status)
	}
	if r.Call == 0 || r.Call > uint64(len(s.calls)) || s.calls[r.Call-1].ended {
		return nil, reply
	}
	return s.calls[r.Call-1], reply
}

var errGivenUp = errors.New("the caller of another service stopped waiting for it")

// called also takes the reply to a call that has been given up, or has outlasted its scope. That try has failed, but
// only the reply can show that another is safe.
func (c *connection) called(r *Request) *Error {
	if r.Error == nil && c.scopes.find(r.Scope) != nil {
		return c.within(r, (*scope).called)
	}
	if s := c.scopes.findCalling(r.Scope); s != nil && s.owner == c {
		s.mu.Lock()
		defer s.mu.Unlock()
		if o, reply := s.callOf(r); o != nil {
			s.gaveUp = true
			_ = s.endCall(o, reply, errGivenUp) // nobody is waiting for it
		}
	}
	c.reply(r, &Message{Error: scopeEnded(r)}) // to reject it would end a joined request that has yet to get its receipts
	return nil
}
