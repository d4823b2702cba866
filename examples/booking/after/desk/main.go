// The desk takes bookings over HTTP. For each it reserves a slot on every leg of the voyage, has
// billing charge what the vessel service asked for those slots, and records the booking.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"net/url"
	"os"

	_ "github.com/jackc/pgx/v5/stdlib"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/examples/booking/billingpb"
	"github.com/keelwright/keelwright/examples/booking/bookings"
	"github.com/keelwright/keelwright/examples/booking/must"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/postgres"
)

func main() {
	ctx := context.Background()
	db, service, err := postgres.OpenDB(ctx, os.Getenv("DATABASE"))
	must.Do(err)
	kw := must.Get(keelwright.Dial(ctx, ""))
	plaintext := grpc.WithTransportCredentials(insecure.NewCredentials())
	d := desk{
		bookings: must.Get(bookings.Prepare(ctx, db)),
		vessel:   kwhttp.Client("vessel"),
		billing:  billingpb.NewBillingClient(must.Get(grpc.NewClient(os.Getenv("BILLING"), kwgrpc.DialOptions("billing", plaintext)...))),
	}
	http.HandleFunc("PUT /bookings/{ref}", func(w http.ResponseWriter, r *http.Request) {
		ref := r.PathValue("ref")
		book := func(ctx context.Context) error { return d.book(ctx, ref, r.URL.Query()) }
		_, err := kw.Run(r.Context(), book, keelwright.Key("desk", ref), keelwright.ReadYourWrites())
		d.answer(r.Context(), w, ref, err)
	})
	log.Fatal(kwhttp.Install(&http.Server{Addr: os.Getenv("LISTEN")}, service).ListenAndServe())
}

type desk struct {
	bookings *bookings.Queries
	vessel   *http.Client
	billing  billingpb.BillingClient
}

var errDeclined = errors.New("declined")

func (d desk) book(ctx context.Context, ref string, order url.Values) error {
	var price int64
	for _, sailing := range order["sailing"] {
		leg, err := d.reserve(ctx, ref, sailing)
		if err != nil {
			return err
		}
		price += leg
	}
	invoice, err := d.billing.Charge(ctx, &billingpb.ChargeRequest{Booking: ref, Customer: order.Get("customer"), Amount: price})
	if status.Code(err) == codes.FailedPrecondition {
		return fmt.Errorf("%w: %w", errDeclined, err)
	} else if err != nil {
		return err
	}
	return d.bookings.Add(ctx, bookings.AddParams{Ref: ref, Price: price, Invoice: invoice.Number})
}

func (d desk) reserve(ctx context.Context, ref, sailing string) (price int64, err error) {
	query := url.Values{"booking": {ref}, "sailing": {sailing}}
	request, err := http.NewRequestWithContext(ctx, "POST", "http://"+os.Getenv("VESSEL")+"/slots?"+query.Encode(), nil)
	if err != nil {
		return 0, err
	}
	response, err := d.vessel.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusGone {
		return 0, fmt.Errorf("%w: %s is sold out", errDeclined, sailing)
	} else if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("the vessel service answered %s", response.Status)
	}
	var slot struct{ Price int64 }
	err = json.NewDecoder(response.Body).Decode(&slot)
	return slot.Price, err
}

// answer shows the booking as it was recorded. After a 502 the customer sends the same request again.
func (d desk) answer(ctx context.Context, w http.ResponseWriter, ref string, err error) {
	var booking bookings.Booking
	if err == nil {
		booking, err = d.bookings.Find(ctx, ref)
	}
	switch {
	case errors.Is(err, errDeclined):
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadGateway)
	default:
		json.NewEncoder(w).Encode(booking)
	}
}
