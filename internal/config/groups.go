package config

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// maxAddressBytes is what the wire format carries.
const maxAddressBytes = 256

// Group is the group that the acceptor belongs to.
func (a Acceptor) Group() protocol.GroupID { return protocol.AcceptorID(a.ID).Group() }

// Member is the acceptor's number in its group.
func (a Acceptor) Member() protocol.Member { return protocol.AcceptorID(a.ID).Member() }

// Host is the acceptor's machine, as a layout lists it.
func (a Acceptor) Host() protocol.Host {
	return protocol.Host{Address: a.Address, Zone: a.Zone, Generation: a.Generation}
}

// NextGeneration is that of a machine which replaces another. Its high half counts replacements,
// and its low half orders two of one machine that are made at once, above any spare.
func NextGeneration(old uint64) uint64 { return (old>>32+1)<<32 | 1<<31 | uint64(rand.Uint32()) }

// Replacements is how many machines the acceptor had before this one.
func (a Acceptor) Replacements() uint64 { return a.Generation >> 32 }

// Place reads HOST:PORT or HOST:PORT@ZONE.
func Place(id protocol.AcceptorID, place string) Acceptor {
	address, zone, _ := strings.Cut(place, "@")
	const unseen = " \t\r\n\u00a0\ufeff" // as after a comma, or from a file
	return Acceptor{ID: uint16(id), Address: strings.Trim(address, unseen), Zone: strings.Trim(zone, unseen)}
}

var hostName = regexp.MustCompile(`^[\w.-]*$`)

// CheckPlaces finds the slips in what an operator has typed for new machines. Files are not held to this, so old ones still open.
func CheckPlaces(places ...string) error {
	seen := map[string]bool{}
	for _, place := range places {
		a := Place(0, place)
		host, port, err := net.SplitHostPort(a.Address)
		if err != nil {
			continue // checkAcceptors says so
		}
		normal := net.JoinHostPort(strings.ToLower(host), strings.TrimLeft(port, "0"))
		switch _, notIP := netip.ParseAddr(host); {
		case notIP != nil && !hostName.MatchString(host):
			return fmt.Errorf("%+q is not an IP address or a host name", host)
		case a.Zone == "" && strings.Contains(place, "@"):
			return fmt.Errorf("%q has no zone after its @", place)
		case seen[normal]:
			return fmt.Errorf("two acceptors have the address %s", normal)
		}
		seen[normal] = true
	}
	return nil
}

// PlaceGroup numbers the members of a group.
func PlaceGroup(g protocol.GroupID, places []string) (group []Acceptor) {
	for m, place := range places {
		group = append(group, Place(g.Acceptor(protocol.Member(m)), place))
	}
	return group
}

// InGroup picks out the members of a group.
func InGroup(acceptors []Acceptor, g protocol.GroupID) []Acceptor {
	return slices.DeleteFunc(slices.Clone(acceptors), func(a Acceptor) bool { return a.Group() != g })
}

// Acceptors lists, by id, those that a profile or a layout knows of. The profile's address stands
// until the machine is replaced, since it may be the only one that works from behind a NAT.
func Acceptors(seeds []Acceptor, layout protocol.Layout) []Acceptor {
	all := slices.Clone(seeds)
	for _, g := range layout.Groups {
		for m, host := range g.Hosts {
			a := Acceptor{uint16(g.ID.Acceptor(protocol.Member(m))), host.Address, host.Zone, host.Generation}
			if i := slices.IndexFunc(seeds, func(seed Acceptor) bool { return seed.ID == a.ID }); i < 0 {
				all = append(all, a)
			} else if a.Generation > seeds[i].Generation {
				all[i] = a
			}
		}
	}
	slices.SortFunc(all, func(a, b Acceptor) int { return cmp.Compare(a.ID, b.ID) })
	return all
}

// A Retirement is the authority's copy of a group's word that it has retired, in case the acceptors lose theirs.
type Retirement struct {
	Group     protocol.GroupID `toml:"group"`
	Token     uint64           `toml:"token"`
	Successor protocol.GroupID `toml:"successor"`
	Acceptors []Acceptor       `toml:"acceptors"`
}

// NoteRetirements adds those that a layout shows.
func (a *Authority) NoteRetirements(layout protocol.Layout) {
	for _, g := range layout.Groups {
		if g.Stage == protocol.Retired && !slices.ContainsFunc(a.Retired, func(r Retirement) bool { return r.Group == g.ID }) {
			a.Retired = append(a.Retired, Retirement{g.ID, g.Token, g.Successor, InGroup(Acceptors(nil, layout), g.ID)})
		}
	}
}

// Entry is the group as a layout lists it.
func (r Retirement) Entry() protocol.Group {
	g := protocol.Group{ID: r.Group, Token: r.Token, Stage: protocol.Retired, Successor: r.Successor}
	for _, a := range r.Acceptors {
		g.Hosts = append(g.Hosts, a.Host())
	}
	return g
}

// Self is the entry of the acceptor whose profile this is.
func (p *Profile) Self() Acceptor {
	self, _ := find(p.Acceptors, p.Identity.Acceptor)
	return self
}

// Layout is what an acceptor knows before it has heard from anybody: its own group, which unless
// it is the first has yet to be let in.
func (p *Profile) Layout() protocol.Layout {
	own := protocol.Group{ID: p.Group(), Token: p.Server.GroupToken}
	if own.ID == 0 {
		own.Stage = protocol.Active
	}
	for _, a := range InGroup(p.Acceptors, own.ID) {
		own.Hosts = append(own.Hosts, a.Host())
	}
	return protocol.Layout{Groups: []protocol.Group{own}}
}

// Unlisted picks out the machines that have taken the place of others in the profile. Its own successor is not among them,
// since only by its own entry does a machine know that it was replaced.
func (p *Profile) Unlisted(acceptors []Acceptor) []Acceptor {
	return slices.DeleteFunc(slices.Clone(acceptors), func(a Acceptor) bool {
		listed, ok := find(p.Acceptors, a.ID)
		return !ok || a.Generation <= listed.Generation || a.ID == p.Identity.Acceptor
	})
}

// takeReplacements lists those machines in an acceptor's profile, and reports whether there were any.
func (p *Profile) takeReplacements(acceptors []Acceptor) bool {
	news, all := p.Unlisted(acceptors), slices.Clone(p.Acceptors)
	for _, a := range news {
		// A machine may have the address of one whose group has retired.
		all = append(slices.DeleteFunc(all, func(old Acceptor) bool {
			return old.ID == a.ID || old.Address == a.Address && old.Group() != p.Self().Group()
		}), a)
	}
	slices.SortFunc(all, func(a, b Acceptor) int { return cmp.Compare(a.ID, b.ID) })
	p.Acceptors = all
	return len(news) > 0
}

func find(acceptors []Acceptor, id uint16) (Acceptor, bool) {
	if i := slices.IndexFunc(acceptors, func(a Acceptor) bool { return a.ID == id }); i >= 0 {
		return acceptors[i], true
	}
	return Acceptor{}, false
}

// largestGroup is the most members that any group has in a list.
func largestGroup(acceptors []Acceptor) (size int) {
	for _, a := range acceptors {
		size = max(size, int(a.Member())+1)
	}
	return size
}

// SetAcceptors gives a profile that is not an acceptor's a new list of whole groups.
func (p *Profile) SetAcceptors(acceptors []Acceptor) {
	p.Acceptors, p.GroupSize = acceptors, largestGroup(acceptors)
}

// checkWholeGroups is like checkAcceptors, for a list that leaves no member out.
func checkWholeGroups(acceptors []Acceptor) error {
	for _, a := range acceptors {
		group := InGroup(acceptors, a.Group())
		if size := largestGroup(group); size > len(group) {
			return fmt.Errorf("only %d of group %d's %d acceptors are listed", len(group), a.Group(), size)
		} else if err := CheckGroupSize(size); err != nil {
			return err
		}
	}
	return checkAcceptors(acceptors)
}

func checkAcceptors(acceptors []Acceptor) error {
	if len(acceptors) == 0 {
		return errors.New("no acceptor is listed, and at least one is needed to learn of the rest")
	}
	seen := make(map[string]bool)
	for i, a := range acceptors {
		host, err := hostOf(a.Address)
		if err == nil && a.Zone != "" {
			err = pki.CheckName("zone", a.Zone)
		}
		switch {
		case i > 0 && a.ID <= acceptors[i-1].ID:
			return fmt.Errorf("acceptors must be listed in order of id, but id %d follows %d", a.ID, acceptors[i-1].ID)
		case err != nil:
			return fmt.Errorf("acceptor %d: %w", a.ID, err)
		case host == "" || net.ParseIP(host).IsUnspecified() || len(a.Address) > maxAddressBytes:
			return fmt.Errorf("acceptor %d: the address %q names no host that others can dial", a.ID, a.Address)
		case seen[a.Address]:
			return fmt.Errorf("two acceptors have the address %s", a.Address)
		}
		seen[a.Address] = true
	}
	return nil
}

// CheckGroup reports whether a group's addresses and zones are well formed.
func CheckGroup(g protocol.Group) error {
	return checkWholeGroups(Acceptors(nil, protocol.Layout{Groups: []protocol.Group{g}}))
}
