package propagation

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/routes"
	"github.com/keelwright/keelwright/internal/steps"
)

// ShardHeader has the number of the shard that a request is for, if its caller gave a key. It is only for routing.
const ShardHeader = "keelwright-shard"

// A Route is one call's search for the process that can take it. One that refuses runs nothing, so the same ticket is sent again.
type Route struct {
	ctx     context.Context
	caller  *keelwright.Scope
	service string
	slot    shard.Slot
	routes  *routes.Routes // nil without a slot
	owners  *shard.Map     // likewise
	shard   int
	tries   int
	unsent  int // of those
}

// NewRoute begins the search. The context has the key of [keelwright.By], if any.
func NewRoute(ctx context.Context, caller *keelwright.Scope, service string) *Route {
	r := &Route{ctx: ctx, caller: caller, service: service, slot: scope.SlotOf(ctx)}
	if r.slot.Valid() {
		r.routes = (*scope.Scope)(caller).Routes()
		r.owners, r.shard = r.routes.Map(service), r.routes.Locate(ctx, service, r.slot)
	}
	return r
}

// SetHeaders gives the next try its headers.
func (r *Route) SetHeaders(ticket string, set func(name, value string)) {
	set(TicketHeader, ticket)
	set(WorkHeader, Work(r.caller))
	if r.owners != nil {
		set(ShardHeader, strconv.Itoa(r.shard))
	}
}

// Again takes a try's reply, and reports whether to make another.
func (r *Route) Again(reply Reply) bool {
	if r.tries++; reply.Receipts != "" || r.tries >= MaxTries {
		return false
	}
	if (reply.Refusal == "" || reply.Refusal == Unsent) && r.routes != nil { // a shard that is down cannot say where its slots have gone
		r.routes.Unreachable(r.service)
	}
	if reply.Refusal == Unsent { // the next connection may go to another replica
		r.unsent++
		return r.unsent <= maxUnsent && r.ctx.Err() == nil
	}
	redirect, ok := reply.Refusal.redirect()
	if !ok || r.owners == nil {
		return reply.Refusal == Elsewhere
	}
	refusedBy := r.shard
	r.owners.Learn(refusedBy, redirect)
	r.shard = r.owners.Owner(r.slot)
	return r.shard != refusedBy
}

// Kind returns the refusal without its detail.
func (r Refusal) Kind() Refusal {
	kind, _, _ := strings.Cut(string(r), " ")
	return Refusal(kind)
}

func (r Refusal) redirect() (shard.Redirect, bool) {
	if detail, ok := strings.CutPrefix(string(r), string(Moved)+" "); ok {
		return shard.ParseRedirect(detail)
	}
	return shard.Redirect{}, false
}

// movingOutcome fails the try as a step's redirect would. The client then waits for the slot with no locks held, and tries again.
func movingOutcome(service string, redirect shard.Redirect) (keelwright.Receipts, error) {
	why := &protocol.Why{Cause: protocol.Abandoned, Service: shard.Name(service, int(redirect.Owner)), Reason: redirect.Error()}
	return steps.Failed(why), fmt.Errorf("%s did not join (if this lasts, see that calls reach the shard in their header %s): %w", service, ShardHeader, &redirect)
}

var errKeyOutside = fmt.Errorf("%w: nothing was sent, since only a call in a transaction finds the shard of the key from keelwright.By: "+
	`make the call inside Run, or give one that needs no shard keelwright.By(ctx, "")`, keelwright.ErrInvalid)

// CheckOrdinary returns an error unless a call with this context may be sent as it is. One with a key would reach
// the first shard, which would find none of its rows and answer as if there were none.
func CheckOrdinary(ctx context.Context) error {
	if err := scope.CheckOutside(ctx); err != nil || !scope.SlotOf(ctx).Valid() {
		return err
	}
	return errKeyOutside
}
