package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/store/embedded"
)

const dollarsPerContainer = 1200

// A booking is the payload that every service is sent.
type booking struct {
	Containers int64 `json:"containers"`
	Unfunded   bool  `json:"unfunded,omitempty"`
	// Clearance names a file. Customs withholds its vote until that exists.
	Clearance string `json:"clearance,omitempty"`
}

func (b booking) ops() []keelwright.Op {
	payload, _ := json.Marshal(b) // a struct of numbers and strings always encodes
	ops := make([]keelwright.Op, len(services))
	for i, s := range services {
		ops[i] = keelwright.Op{Service: s.name, Payload: payload}
	}
	return ops
}

// A service keeps one stock in its own store, and takes from it for each container booked.
type service struct {
	name, stock  string
	perContainer int64
	vet          func(context.Context, booking) error // may be nil
}

const openingStock = 1_000_000_000

var services = []service{
	{name: "vessel", stock: "slots", perContainer: 1},
	{name: "yard", stock: "stack spaces", perContainer: 1},
	{name: "customs", stock: "export permits", perContainer: 1, vet: inspect},
	{name: "billing", stock: "dollars of credit", perContainer: dollarsPerContainer, vet: checkCredit},
}

func inspect(ctx context.Context, b booking) error {
	for b.Clearance != "" {
		if _, err := os.Stat(b.Clearance); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if err := sleep(ctx, 5*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func checkCredit(_ context.Context, b booking) error {
	if b.Unfunded {
		return keelwright.Decline("the customer is over their credit limit")
	}
	return nil
}

// prepare is all that a service has to write: the store holds the change until the outcome.
func (s service) prepare(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
	var b booking
	if err := json.Unmarshal(req.Payload, &b); err != nil {
		return err
	}
	if s.vet != nil {
		if err := s.vet(ctx, b); err != nil {
			return err
		}
	}
	tx.Record(nil)
	return tx.Take(s.stock, b.Containers*s.perContainer)
}

func (s service) open(folder provision.Folder) (*embedded.DB, error) {
	return embedded.Open(folder.Join("stores", s.name), s.prepare)
}

// Serve runs one of the demo's services on a new store, until ctx ends.
func Serve(ctx context.Context, name string, folder provision.Folder) (err error) {
	i := slices.IndexFunc(services, func(s service) bool { return s.name == name })
	if i < 0 {
		return fmt.Errorf("the demo has no service called %q", name)
	}
	s := services[i]
	db, err := s.open(folder)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if err := db.Update(ctx, name, func(tx *embedded.Tx) error { return tx.Add(s.stock, openingStock) }); err != nil {
		return err
	}
	return keelwright.Serve(ctx, folder.Service(name), db)
}
