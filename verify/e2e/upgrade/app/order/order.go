// Package order has what the upgrade test and its application say to each other.
package order

import (
	"encoding/json"

	"github.com/keelwright/keelwright"
)

// Services are the services of every order. Each is named for its kind of store, and the agent keeps the last one's records in PostgreSQL.
var Services = []string{"embedded", "postgres", "mariadb", "reserve", "agent"}

// StallVariable is an environment variable that names a directory. A client lists there the transactions of the
// orders that stall, and a service that has the variable fails to apply their outcomes, so they stay held.
const StallVariable = "STALL"

// An Order has each service add a row, with a random token that is also the service's result.
type Order struct {
	Ref        string // also its idempotency key
	KeptAt     string // the service that keeps the key
	DeclinedBy string // a service, or empty
	InSteps    bool
	Stalls     bool
}

// Ops gives the order to each of some services.
func (o Order) Ops(services []string) (ops []keelwright.Op) {
	payload, _ := json.Marshal(o) // which cannot fail
	for _, service := range services {
		ops = append(ops, keelwright.Op{Service: service, Payload: payload})
	}
	return ops
}

// Written is an order that an earlier build has committed to the stores of a fixture.
type Written struct {
	Order  Order
	ID     string
	Tokens map[string][]byte // by service
}
