package system

import (
	"context"
	"slices"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
)

// A Healer is a system whose groups give seats to spares.
type Healer interface {
	// WatchSeats returns a function that describes every seat, as an operator would see it.
	WatchSeats(nodes []Node) (func(context.Context) []Seat, error)
}

// A Seat is the place of one member in a group.
type Seat struct {
	Group, Member int
	Address       string // of the machine that has it
	Fillable      bool   // a member has a spare that it could give it to
	Overdue       bool   // and finds it silent for long enough
	// Whole says that its machine serves, and that no member which answers has an epoch open from before that started.
	Whole bool
}

func (product) WatchSeats(nodes []Node) (func(context.Context) []Seat, error) {
	client, err := operatorsClient(nodes)
	return func(ctx context.Context) (seats []Seat) {
		answers := client.Status(ctx)
		for _, a := range answers {
			hasSpare := func(s *admin.Status) bool { return s.Seats != nil && len(s.Seats.Spares) > 0 }
			isEmpty := func(s *admin.Status) bool { return hasSpare(s) && slices.Contains(s.Seats.Empty, a.Acceptor) }
			isBehind := func(s *admin.Status) bool { return s.Serving && s.MissingLists > 0 }
			seats = append(seats, Seat{
				Group: int(a.Group()), Member: int(config.Acceptor{ID: a.Acceptor}.Member()), Address: a.Address,
				Fillable: admin.Count(answers, a.Group(), hasSpare) > 0,
				Overdue:  admin.Count(answers, a.Group(), isEmpty) >= client.Majority(a.Group()),
				Whole:    a.View != nil && a.View.Serving && admin.Count(answers, a.Group(), isBehind) == 0,
			})
		}
		return seats
	}, err
}
