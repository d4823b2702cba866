package reserve_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

func TestAClientBooksThroughACluster(t *testing.T) {
	h, ctx := newHarbor(t), t.Context()
	store := h.open(func(ctx context.Context, hold *reserve.Hold, req keelwright.Request) error {
		if string(req.Payload) == "panic" {
			panic("a bug")
		}
		return errors.Join(book(ctx, hold, req), req.SetResult([]byte("booked by "+req.Service)))
	}, slots, berths, bookings, charge)
	cluster := keelwrighttest.New(t)
	cluster.Serve(store, "vessel", "billing")
	client := cluster.Client()
	ops := func(n int, vesselSlots, billedSlots int64) []keelwright.Op {
		return []keelwright.Op{
			{Service: "vessel", Payload: request(2*n, aurora(vesselSlots)).Payload},
			{Service: "billing", Payload: request(2*n+1, order{Vessel: "borealis", Slots: billedSlots, Account: "acme"}).Payload}}
	}
	settle := func() {
		sqltest.Eventually(t, "nothing is held", func() bool { return h.Number(`SELECT count(*) FROM keelwright_held`) == 0 })
	}

	_, err := client.Commit(ctx, ops(0, 1, 1)...)
	h.ok(err)
	_, err = client.Commit(ctx, ops(1, 1, 5)...)
	h.want(err, keelwright.ErrAborted, "too little credit")
	_, err = client.Commit(ctx, ops(2, 1, 1)[0], keelwright.Op{Service: "billing", Payload: []byte("panic")})
	h.want(err, keelwright.ErrAborted, "a bug")
	settle()
	h.wantNumber(freeOnAurora, 9)

	for try := range 2 {
		result, err := client.Exec(ctx, ops(3, 2, 1), keelwright.Key("billing", "order 7"), keelwright.ReadYourWrites())
		if h.ok(err); result.Repeated != (try == 1) || string(result.Values["vessel"]) != "booked by vessel" {
			t.Fatalf("try %d with one key gave %+v", try, result)
		}
		settle()
		h.wantNumber(freeOnAurora, 7)
	}
	_, err = client.Exec(ctx, ops(4, 2, 1), keelwright.Key("billing", "order 7"), keelwright.ReadYourWrites())
	h.want(err, keelwright.ErrKeyReused, "another request")
	settle()
	h.wantNumber(freeOnAurora, 7)

	_, err = client.Run(ctx, func(ctx context.Context) error {
		_, err1 := keelwright.Step(ctx, "vessel", request(20, aurora(3)).Payload)
		_, err2 := keelwright.Step(ctx, "vessel", request(21, aurora(4)).Payload)
		return errors.Join(err1, err2)
	}, keelwright.ReadYourWrites())
	h.ok(err)
	h.wantNumber(freeOnAurora, 0)
	h.wantNumber(booked, 6)
}

// The handler would run again there, and any call that it made would spoil the transaction's work at that service.
func TestATicketCannotBeUsedAgainAtAnotherReplica(t *testing.T) {
	h, cluster := newHarbor(t), keelwrighttest.New(t)
	profile := cluster.ServiceProfile("vessel")
	var replicas []*keelwright.Service
	for range 2 {
		service, err := keelwright.Start(t.Context(), profile, h.open(book, slots, berths, bookings, charge))
		h.ok(err)
		defer service.Close()
		replicas = append(replicas, service)
	}
	cluster.Await("vessel")
	var ticket string
	replay := func() {
		_, _, err := replicas[1].Admit(t.Context(), ticket, "POST /book")
		h.want(err, keelwright.ErrElsewhere, "")
	}
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) (err error) {
		done := keelwright.From(ctx).Calling()
		ticket, err = keelwright.From(ctx).Ticket("vessel", "POST /book")
		h.ok(err)
		ctx, call, err := replicas[0].Admit(t.Context(), ticket, "POST /book")
		h.ok(err)
		done(call.End(call.Work().Call(ctx, request(1, aurora(1)))))
		replay()
		return nil
	}, keelwright.ReadYourWrites())
	h.ok(err)
	within(20*time.Second, func() bool { // until the work's name is free again
		_, _, err = replicas[1].Admit(t.Context(), ticket, "POST /book")
		return !errors.Is(err, keelwright.ErrElsewhere)
	})
	h.want(err, keelwright.ErrReplayed, "")
	h.wantNumber(freeOnAurora, 9)
}

// The lease is cut short, as it would be by a jump of the server's clock.
func TestWorkWhoseClaimWasTakenOverCannotBePrepared(t *testing.T) {
	h, ctx := newHarbor(t), t.Context()
	var works []keelwright.Work
	for _, value := range []string{"first", "second"} {
		work, err := h.store.Begin(ctx, "yard", keelwright.WorkInfo{})
		h.ok(err)
		_, _, err = work.Claim(ctx, keelwright.ClaimKey{1}, []byte(value))
		h.ok(err, work.Call(ctx, request(len(works), aurora(1))))
		h.Do(`UPDATE keelwright_locks SET since = since + interval '1 hour'`)
		works = append(works, work)
	}
	h.want(works[0].Prepare(ctx, request(0, order{})), conflict, "lost the claim")
	h.ok(works[1].Prepare(ctx, request(1, order{})), h.commit(1))
	h.wantNumber(`SELECT count(*) FROM keelwright_claim WHERE value = 'second'`, 1)
	h.wantNumber(freeOnAurora, 9)

	for range 3 { // to read the clock, stamp the claim, and drop it
		h.ok(h.store.ExpireClaims(ctx, 0))
	}
	h.wantNumber(`SELECT count(*) FROM keelwright_claim`, 0)
}

// There are enough calls at once, for enough services, that both sessions are in use, and they share a row.
func TestBusyServicesShareTheSessions(t *testing.T) {
	h, ctx := newHarbor(t), t.Context()
	var callers errgroup.Group
	for n := range 600 {
		callers.Go(func() error {
			req := request(n, order{Vessel: "borealis", Slots: 1})
			req.Service = fmt.Sprint("s", n%20)
			finish := []func(context.Context, keelwright.Part) error{h.store.Commit, h.store.Abort}[n%2]
			for _, call := range []func() error{func() error { return h.store.Prepare(ctx, req) }, func() error { return finish(ctx, req.Part) }} {
				err := call()
				for errors.Is(err, conflict) {
					err = call()
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	h.ok(callers.Wait())
	h.wantNumber(`SELECT free FROM vessels WHERE name = 'borealis'`, 700)
	h.wantNumber(booked, 300)
}

func TestARestartDoesNotWaitForAnAbortThatTheStoreHasApplied(t *testing.T) {
	sqltest.ARestartDoesNotWaitForAnAbortThatTheStoreHasApplied(t, newHarbor(t).store, request(1, aurora(1)).Payload)
}
