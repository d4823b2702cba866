// The checkout books a slot, and has it paid by card. The card processor takes seconds and cannot prepare, so it stays
// outside the transaction. One row of the table payments ties the two together; see README.md in the folder above.
package main

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/examples/booking/must"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/postgres"
)

func main() {
	ctx := context.Background()
	db, service, err := postgres.OpenDB(ctx, os.Getenv("DATABASE"))
	must.Do(err)
	c := checkout{db: db, kw: must.Get(keelwright.Dial(ctx, "")), vessel: kwhttp.Client("vessel")}
	go c.settleForever(keelwright.Outside(ctx), must.Get(time.ParseDuration(cmp.Or(os.Getenv("ABANDON_AFTER"), "5m"))))
	http.HandleFunc("PUT /bookings/{ref}", c.serve)
	log.Fatal(kwhttp.Install(&http.Server{Addr: os.Getenv("LISTEN")}, service).ListenAndServe())
}

type checkout struct {
	db     *sql.DB
	kw     *keelwright.Client
	vessel *http.Client
}

type order struct {
	ref, card, sailing string
	limit              int64 // the most that the customer will pay
}

var errDeclined = errors.New("declined")

// serve answers from the payment's row alone, since a repeat of the order may be running too.
// After a 502 the customer sends the same request again.
func (c checkout) serve(w http.ResponseWriter, r *http.Request) {
	limit, err := strconv.ParseInt(r.FormValue("limit"), 10, 64)
	if err != nil || limit <= 0 {
		http.Error(w, "the limit must be a positive number", http.StatusBadRequest)
		return
	}
	o := order{r.PathValue("ref"), r.FormValue("card"), r.FormValue("sailing"), limit}
	p, err := c.open(r.Context(), o)
	if err == nil && p.request != o.String() {
		http.Error(w, "another order has this reference", http.StatusConflict)
		return
	}
	if p.outcome == "open" {
		failure := c.pay(r.Context(), o)
		p, err = c.find(r.Context(), o.ref)
		err = cmp.Or(failure, err)
	}
	switch p.outcome {
	case "capture":
		fmt.Fprintln(w, p.price)
	case "void":
		http.Error(w, "not booked, and the card will not be charged", http.StatusUnprocessableEntity)
	default:
		http.Error(w, fmt.Sprint(err), http.StatusBadGateway)
	}
}

func (o order) String() string { return fmt.Sprintf("%q %q %d", o.card, o.sailing, o.limit) }

// pay authorizes first, so that no lock waits for the processor.
func (c checkout) pay(ctx context.Context, o order) error {
	err := callProcessor(ctx, "authorize", o.ref, o.card, o.limit)
	if err == nil {
		_, err = c.kw.Run(ctx, func(ctx context.Context) error { return c.book(ctx, o) }, keelwright.ReadYourWrites())
	}
	if errors.Is(err, errDeclined) {
		return c.decide(ctx, o.ref, "void", 0)
	}
	return err
}

// book takes the slot and decides to capture, in one transaction.
func (c checkout) book(ctx context.Context, o order) error {
	response, err := post(ctx, c.vessel, os.Getenv("VESSEL")+"/slots", url.Values{"booking": {o.ref}, "sailing": {o.sailing}}, http.StatusGone)
	if err != nil {
		return err
	}
	var slot struct{ Price int64 }
	if err := json.Unmarshal(response, &slot); err != nil {
		return err
	}
	if slot.Price > o.limit {
		return errDeclined
	}
	return c.decide(ctx, o.ref, "capture", slot.Price)
}
