// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// This file says which seat should go to which spare. seats.go has the members agree on that.

const (
	// OfferInterval is how often a spare offers itself to each member.
	OfferInterval = 500 * time.Millisecond
	// offerLife allows for a few offers that are late.
	offerLife = 5 * OfferInterval
	// maxOffers bounds the spares that a member keeps track of.
	maxOffers = 64
	// seatRivalWait is up to how long a member lets another's ballot run before it begins its own.
	seatRivalWait = time.Second
	// A gap of frozenGap between two rounds of maintenance shows that it was we who heard nothing.
	frozenGap = time.Second
)

// vacancies is which seats look empty, and who waits for one.
type vacancies struct {
	offers     []standby // by holder
	seats      [protocol.MaxMembers]seat
	reviewedAt protocol.Time
}

// A standby is a spare, and when it first and last offered itself.
type standby struct {
	protocol.Spare
	since, at protocol.Time
}

type seat struct {
	generation  uint64
	silentSince protocol.Time
}

// Why a spare is given no seat, whatever happens.
var (
	ErrOddGroup = errors.New("only a group of four or six can take spares, because in an odd group a new machine counts as a bad disk: " +
		"move to an even group with `keelwright add`, or use `keelwright replace`")
	errNotActive = errors.New("a group gives seats to spares only while it is active")
)

// Offer notes that a machine waits for a seat. The error says why it cannot be given one now.
func (a *Acceptor) Offer(now protocol.Time, spare protocol.Spare) error {
	a.now = now
	st := &a.seater
	if !a.even() {
		return ErrOddGroup
	}
	i, known := slices.BinarySearchFunc(st.offers, spare.Holder, func(o standby, h protocol.Holder) int { return cmp.Compare(o.Holder, h) })
	switch {
	case known && st.offers[i].Spare == spare:
		st.offers[i].at = now
	case known:
		st.offers[i] = standby{spare, now, now}
	case len(st.offers) < maxOffers:
		st.offers = slices.Insert(st.offers, i, standby{spare, now, now})
	default:
		return fmt.Errorf("%d spares are waiting already", maxOffers)
	}
	return st.obstacle()
}

// obstacle is what keeps us from giving any seat.
func (st *seater) obstacle() error {
	if !st.active() {
		return errNotActive
	}
	return nil
}

// reviewSeats runs periodically. Silence counts only while we run and reach a majority, or the first members to
// meet after a long partition would give away the seats of the rest.
func (st *seater) reviewSeats() {
	if !st.even() {
		return
	}
	g, working := st.group(), st.peers.workingMembers()
	deaf := st.reviewedAt == 0 || st.now-st.reviewedAt >= frozenGap || !st.peers.isMajority(working)
	st.reviewedAt = st.now
	for i, h := range g.Hosts {
		if s := &st.seats[i]; deaf || working.Has(protocol.Member(i)) || s.generation != h.Generation {
			*s = seat{h.Generation, st.now}
		}
	}
	st.offers = slices.DeleteFunc(st.offers, func(o standby) bool {
		_, seated := g.SeatOf(o.Holder)
		return seated || st.now >= o.at+offerLife
	})
	st.lead()
}

func (st *seater) silentFor(i protocol.Member) time.Duration {
	return st.reviewedAt - st.seats[i].silentSince
}

// inZone counts the seats in a zone. Names that differ only in case are one zone, and no name is none.
func inZone(g protocol.Group, zone string) (n int) {
	for _, h := range g.Hosts {
		if zone != "" && strings.EqualFold(h.Zone, zone) {
			n++
		}
	}
	return n
}

// isDue reports whether a seat should go to a spare: it has been silent for long enough, or the move undoes a risk that
// an earlier one brought. A zone that has taken over another's seat may have too many for the group to survive its loss.
func (st *seater) isDue(g protocol.Group, i protocol.Member, o standby) bool {
	if st.cfg.SpareAfter <= 0 {
		return false
	}
	h, most := g.Hosts[i], st.cfg.Size-quorum.Majority(st.cfg.Size)
	evensOut := h.Given() && o.Zone != "" && inZone(g, h.Zone) > most && inZone(g, o.Zone) < most &&
		st.now-o.since >= st.cfg.SpareAfter && st.peers.workingMembers().Count() == st.cfg.Size
	if !evensOut && st.silentFor(i) < st.cfg.SpareAfter {
		return false
	}
	_, seated := g.SeatOf(o.Holder)
	return !seated && !slices.ContainsFunc(st.layout.Groups, func(other protocol.Group) bool {
		at := slices.IndexFunc(other.Hosts, func(h protocol.Host) bool { return h.Address == o.Address })
		return other.Stage != protocol.Retired && at >= 0 && (other.ID != g.ID || at != int(i))
	})
}

// wants reports whether a change that another member wants is due here too.
func (st *seater) wants(c protocol.SeatChange) bool {
	g := st.group()
	return len(g.Hosts) > 0 && slices.ContainsFunc(st.offers, func(o standby) bool {
		return g.Give(c.Seat, o.Spare) == c && st.isDue(g, c.Seat, o) && st.obstacle() == nil
	})
}

// nextChange picks, of those that are due, the one that leaves the fewest seats in the spare's zone. If that is not agreed
// for a while, the spares take turns, so that one which a majority does not hear holds up no other.
func (st *seater) nextChange() (best protocol.SeatChange, found bool) {
	if len(st.offers) == 0 {
		return best, false
	}
	g, fewest := st.group(), 0
	first := (int(st.cfg.Self) + int(st.now/offerLife)) % len(st.offers)
	for _, o := range slices.Concat(st.offers[first:], st.offers[:first]) {
		for i := range protocol.Member(len(g.Hosts)) {
			if !st.isDue(g, i, o) {
				continue
			}
			c := g.Give(i, o.Spare)
			if crowd := inZone(g.With(c), o.Zone); !found || crowd < fewest {
				best, found, fewest = c, true, crowd
			}
		}
		if found && st.silentFor(best.Seat) >= st.cfg.SpareAfter+offerLife && st.now >= o.since+offerLife {
			break
		}
	}
	return best, found && st.obstacle() == nil
}

// Seats is what an operator is told of them.
type Seats struct {
	Spares   []protocol.Spare // that wait
	Obstacle error            // why none of them can be given a seat
	Empty    protocol.Members // those that have been silent for [Config.SpareAfter]
}

func (a *Acceptor) seats() (all Seats) {
	st := &a.seater
	for _, o := range st.offers {
		all.Spares = append(all.Spares, o.Spare)
	}
	if len(all.Spares) > 0 {
		all.Obstacle = st.obstacle()
	}
	for i := range protocol.Member(a.cfg.Size) {
		if a.even() && a.cfg.SpareAfter > 0 && st.silentFor(i) >= a.cfg.SpareAfter {
			all.Empty.Add(i)
		}
	}
	return all
}
