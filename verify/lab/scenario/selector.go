package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Kind is what a selector counts: a kind of process, or a way of grouping them.
type Kind string

// The kinds.
const (
	Acceptor Kind = "acceptor"
	Spare    Kind = "spare" // a process of the kind Acceptor that begins with no seat
	Service  Kind = "service"
	Client   Kind = "client"
	Zone     Kind = "zone"
	Replica  Kind = "replica"  // the replica with that number, of every service
	Database Kind = "database" // the server that has the data of the service with that number
)

// The values of [Selector.Index] that are not numbers.
const (
	Any = -1 // one, drawn from the seed anew each time that the event repeats
	All = -2
)

// A Selector names processes, as in "acceptor:0", "service:any" or "client:all".
type Selector struct {
	Kind  Kind
	Index int
}

func (s Selector) String() string {
	switch s.Index {
	case Any:
		return string(s.Kind) + ":any"
	case All:
		return string(s.Kind) + ":all"
	}
	return string(s.Kind) + ":" + strconv.Itoa(s.Index)
}

// MarshalText implements [encoding.TextMarshaler].
func (s Selector) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Selector) UnmarshalText(text []byte) error {
	kind, index, _ := strings.Cut(string(text), ":")
	s.Kind = Kind(kind)
	n, err := strconv.ParseUint(index, 10, 31)
	switch {
	case !slices.Contains([]Kind{Acceptor, Spare, Service, Client, Zone, Replica, Database}, s.Kind):
		return fmt.Errorf("unknown selector %q: it must begin with acceptor, service, client, zone, replica or database", text)
	case err == nil:
		s.Index = int(n)
	case s.Kind == Zone:
		return fmt.Errorf("unknown selector %q: a zone is named by its number", text)
	case index == "any":
		s.Index = Any
	case index == "all":
		s.Index = All
	default:
		return fmt.Errorf("unknown selector %q: it must end in a number, any or all", text)
	}
	return nil
}

// count returns how many of a kind a selector can choose from.
func (c Cluster) count(kind Kind) int {
	switch kind {
	case Acceptor:
		return c.Acceptors * c.Groups
	case Spare:
		return c.Spares * c.Groups
	case Service, Database:
		return c.Services
	case Client:
		return c.Clients
	case Zone:
		return c.Zones
	case Replica:
		return c.Replicas
	}
	return 0
}
