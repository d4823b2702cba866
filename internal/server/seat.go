package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// A machine of an even group either has a seat or waits for one, and may pass from one to the other any number of times.
// Its profile never changes. The data directory has a file that says which it is, once that differs from the profile.

const (
	seatName     = "seat"
	seatVersion  = 1
	maxSeatBytes = 16 << 20

	formerSuffix = ".former-seat" // of the log and the archive that the machine had in its last seat
)

// A standing is the content of that file.
type standing struct {
	Version  int            `json:"version"`
	Waiting  bool           `json:"waiting,omitempty"`
	Groups   admin.Groups   `json:"groups,omitempty"` // as they were when it took its seat, or as it last heard while it waited
	Settings admin.Settings `json:"settings"`
}

// readStanding has a machine ask its group if the file is damaged.
func (d *directory) readStanding() (st standing, found bool, err error) {
	f, err := d.fs.Open(d.join(seatName))
	if errors.Is(err, os.ErrNotExist) {
		return st, false, nil
	} else if err != nil {
		return st, false, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxSeatBytes))
	if err != nil {
		return st, false, err
	}
	line, _, _ := strings.Cut(string(text), "\n")
	if string(text) != withChecksum(line) || json.Unmarshal([]byte(line), &st) != nil {
		return standing{Waiting: quorum.Even(d.p.GroupSize)}, true, nil
	} else if st.Version != seatVersion {
		return st, true, fmt.Errorf("%s has version %d, and this build reads only %d. Nothing was changed: run the release that wrote it", d.join(seatName), st.Version, seatVersion)
	}
	return st, true, nil
}

func (d *directory) saveStanding(st standing) error {
	st.Version = seatVersion
	line, _ := json.Marshal(st) // it has nothing that can fail
	return d.replaceFile(seatName, []byte(withChecksum(string(line))))
}

// profile is the one with which a machine plays the seat that it has.
func (st standing) profile(p *config.Profile) (*config.Profile, error) {
	layout := st.Groups.Layout()
	if len(layout.Groups) == 0 {
		return p, nil
	}
	seat, ok := config.SeatOf(layout, p.Identity.Machine())
	if !ok {
		return nil, ErrSuperseded
	}
	seated, err := p.InSeat(layout, seat)
	if err == nil {
		group := st.Settings
		seated.Server = seated.Server.Or(config.ServerSettings{Retention: group.Retention, VoteDeadline: group.VoteDeadline, SpareAfter: group.SpareAfter}).Or(config.DefaultSettings)
		seated.Server.Services = slices.Concat(seated.Server.Services, group.Services)
	}
	return seated, err
}

// takeSeat readies the directory for the seat that a layout gives the machine. The disk of an earlier time in the same seat
// is kept, since it is then only a member that was away. The file is written last, so a crash leaves the machine waiting.
func (d *directory) takeSeat(p *config.Profile, st standing) (err error) {
	if d.p, err = st.profile(p); err != nil {
		return err
	}
	if err := d.checkLabel(); errors.Is(err, errOtherAcceptor) || errors.Is(err, ErrNotFormatted) {
		if err := errors.Join(d.keepAsFormer(logName), d.keepAsFormer(archiveName)); err != nil {
			return err
		}
		if err := d.format(false); err != nil {
			return err
		}
	} else if err != nil {
		return err
	}
	return d.saveStanding(st)
}

// keepAsFormer keeps one earlier seat's data. The group had all of it before it gave this machine another.
func (d *directory) keepAsFormer(name string) error {
	if !d.has(name) {
		return nil
	}
	// With no label, a crash cannot leave half of a disk that passes for the whole.
	if err := errors.Join(d.fs.RemoveAll(d.join(labelName)), d.syncDir(d.path), d.fs.RemoveAll(d.join(name+formerSuffix))); err != nil {
		return err
	}
	return errors.Join(d.fs.Rename(d.join(name), d.join(name+formerSuffix)), d.syncDir(d.path))
}

// A lostSeat ends an acceptor whose seat has gone to another machine.
type lostSeat struct{ layout protocol.Layout }

func (lostSeat) Error() string { return ErrSuperseded.Error() }
func (lostSeat) Unwrap() error { return ErrSuperseded }

// wentToASpare reports whether an acceptor's seat was given by its group. An operator who replaces a machine also revokes it.
func wentToASpare(layout protocol.Layout, p *config.Profile) bool {
	g, _ := layout.Group(p.Group())
	self := p.Self()
	return len(g.Hosts) == p.GroupSize && quorum.Even(p.GroupSize) && g.Hosts[self.Member()].Given() && g.Hosts[self.Member()].Generation > self.Generation
}

// Run serves until ctx ends. When the disk fails the acceptor leaves the cluster, and comes back as a new incarnation
// once the disk works. A machine that has no seat, or loses its own to a spare, waits for one.
func Run(ctx context.Context, p *config.Profile, opts Options) error {
	opts = opts.withDefaults()
	spare := opts.Spare || p.Identity.Role == pki.RoleSpare
	if spare && !quorum.Even(p.GroupSize) {
		return acceptor.ErrOddGroup
	}
	dir, err := lockDirectory(opts.FS, p, opts.RejoinIfEmpty || spare)
	if err != nil {
		return err
	}
	defer dir.unlock()
	st, found, err := dir.readStanding()
	if err == nil && !found && (p.Identity.Role == pki.RoleSpare || spare && dir.lacksLabel()) {
		if st.Waiting = true; dir.lacksLabel() {
			err = dir.checkUnused()
		}
		if err == nil {
			err = dir.saveStanding(st)
		}
	}
	for err == nil {
		if st.Waiting {
			dir.p = p
			if st, err = awaitSeat(ctx, dir, st, opts); err != nil && st.Waiting || ctx.Err() != nil {
				return err
			}
			if err == nil {
				err = dir.takeSeat(p, st)
			}
			if errors.As(err, new(syscall.Errno)) {
				opts.Logger.Warn("the disk does not work, so this machine cannot take its seat yet", "dir", dir.path, "err", err)
				select {
				case <-ctx.Done():
				case <-time.After(diskRetryInterval):
				}
				st.Waiting, err = true, nil
				continue
			}
		} else {
			dir.p, err = st.profile(p)
		}
		if err != nil {
			return err
		}
		err = serveSeat(ctx, dir, opts)
		lost, ok := errors.AsType[lostSeat](err)
		if !ok || !wentToASpare(lost.layout, dir.p) {
			return err
		}
		opts.Logger.Warn("the group has given this machine's seat to a spare, so it is a spare now", "acceptor", dir.p.Identity.Acceptor)
		st.Waiting, st.Groups, err = true, admin.GroupsOf(lost.layout), nil // which it saves before its first offer
	}
	return err
}

// Offer implements [admin.SeatGiver].
func (s *server) Offer(ctx context.Context, machine pki.Machine, spare protocol.Spare) (admin.Prospect, error) {
	if group := protocol.AcceptorID(machine.Identity().Acceptor).Group(); group != s.profile.Group() {
		return admin.Prospect{}, fmt.Errorf("%s is of group %d, and this acceptor is not", machine.Name, group)
	}
	prospect, err := inTurn(ctx, s.state.Load(), func(now time.Duration, b *Incarnation) (p admin.Prospect) {
		layout := b.Acceptor.Layout()
		p.Groups = admin.GroupsOf(layout)
		if _, seated := config.SeatOf(layout, machine); seated {
			p.Settings = new(admin.Settings)
		} else if err := b.Acceptor.Offer(now, spare); err != nil {
			p.Obstacle, p.Never = err.Error(), errors.Is(err, acceptor.ErrOddGroup)
		}
		return p
	})
	if own := s.profile.Server; prospect.Settings != nil {
		services := slices.Compact(slices.Sorted(slices.Values(slices.Concat(own.Services, s.services.known(s.holderRevoked)))))
		*prospect.Settings = admin.Settings{Retention: own.Retention, VoteDeadline: own.VoteDeadline, SpareAfter: own.SpareAfter, Services: services}
	}
	return prospect, err
}

// seats describes them for an operator.
func (s *server) seats(from acceptor.Seats) *admin.Seats {
	p := s.profile
	if !quorum.Even(p.GroupSize) {
		return nil
	}
	seats := &admin.Seats{Holder: p.Identity.By.Name, After: p.Server.Or(config.DefaultSettings).SpareAfter}
	for m := range protocol.Member(p.GroupSize) {
		if from.Empty.Has(m) {
			seats.Empty = append(seats.Empty, uint16(p.Group().Acceptor(m)))
		}
	}
	for _, spare := range from.Spares {
		seats.Spares = append(seats.Spares, admin.Spare{Name: spare.Name, Address: spare.Address, Zone: spare.Zone})
	}
	if from.Obstacle != nil {
		seats.Obstacle = from.Obstacle.Error()
	}
	return seats
}
