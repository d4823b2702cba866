// Package order has what the upgrade test and its application say to each other.
package order

import "github.com/keelwright/keelwright"

// Services are the services of every order. Each is named for its kind of store.
var Services = []string{"embedded", "postgres", "reserve", "mariadb"}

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

// An Answer is what a client was told of one call.
type Answer struct {
	Result   keelwright.Result
	Error    string
	Declined bool
	Told     map[keelwright.ID]keelwright.Outcome // for each try that had an outcome
}
