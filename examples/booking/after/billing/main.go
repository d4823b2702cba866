// The billing service invoices customers over gRPC, and announces each invoice on NATS. It uses
// database/sql on MariaDB.
package main

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"net"
	"os"

	_ "github.com/go-sql-driver/mysql"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelwright/keelwright/examples/booking/billingpb"
	"github.com/keelwright/keelwright/examples/booking/must"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/outbox/brokers/natspub"
	"github.com/keelwright/keelwright/store/mysql"
)

func main() {
	ctx := context.Background()
	db, service, err := mysql.OpenDB(ctx, os.Getenv("DATABASE"))
	must.Do(err)
	must.Do(db.PingContext(ctx))
	broker := must.Get(nats.Connect(os.Getenv("NATS"), nats.MaxReconnects(-1)))
	events := must.Get(outbox.Open(ctx, db))
	go events.Relay(ctx, natspub.New(must.Get(jetstream.New(broker)), natspub.ServersSyncAlways))
	server := grpc.NewServer(kwgrpc.ServerOptions(service)...)
	billingpb.RegisterBillingServer(server, &billing{db: db, events: events})
	log.Fatal(server.Serve(must.Get(net.Listen("tcp", os.Getenv("LISTEN")))))
}

type billing struct {
	billingpb.UnimplementedBillingServer

	db     *sql.DB
	events *outbox.Outbox
}

func (b *billing) Charge(ctx context.Context, charge *billingpb.ChargeRequest) (*billingpb.Invoice, error) {
	if charge.Amount < 0 {
		return nil, status.Error(codes.InvalidArgument, "the amount is negative")
	}
	tx, err := b.db.BeginTx(ctx, nil)
	if err != nil {
		return nil, err
	}
	defer tx.Rollback()

	var credit int64
	if err := tx.QueryRow(`SELECT credit FROM accounts WHERE customer = ? FOR UPDATE`, charge.Customer).Scan(&credit); err != nil {
		return nil, err
	}
	if credit < charge.Amount {
		return nil, status.Errorf(codes.FailedPrecondition, "%s has too little credit", charge.Customer)
	}
	if _, err := tx.Exec(`UPDATE accounts SET credit = ? WHERE customer = ?`, credit-charge.Amount, charge.Customer); err != nil {
		return nil, err
	}
	var invoice billingpb.Invoice
	if err := tx.QueryRow(`INSERT INTO invoices (booking, customer, amount) VALUES (?, ?, ?) RETURNING number`,
		charge.Booking, charge.Customer, charge.Amount).Scan(&invoice.Number); err != nil {
		return nil, err
	}
	event := fmt.Appendf(nil, `{"booking": %q, "invoice": %d, "amount": %d}`, charge.Booking, invoice.Number, charge.Amount)
	if err := b.events.Add(ctx, tx, outbox.Event{Topic: "invoiced", Payload: event}); err != nil {
		return nil, err
	}
	return &invoice, tx.Commit()
}
