package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/transport"
)

// unheardWait is how long a spare goes without any member's answer before it says so.
const unheardWait = 3 * time.Second

// diskTrialInterval is how often a spare tries its disk, which it has no other use for.
const diskTrialInterval = 2 * time.Second

// A spare is a machine that waits for a seat.
type spare struct {
	Options
	dir     *directory
	keyring *config.Keyring
	standing

	heardAt  atomic.Int64      // when a member last answered, in Unix nanoseconds
	reported map[uint16]string // the last complaint about each member

	triedAt   time.Time
	diskFault error // at that trial
}

// awaitSeat returns once the group has given the machine a seat, or ctx has ended.
func awaitSeat(ctx context.Context, dir *directory, from standing, opts Options) (standing, error) {
	p := dir.p
	s := &spare{Options: opts, dir: dir, keyring: config.NewKeyring(p, transport.EnvFrom(ctx).WallClock), standing: from, reported: map[uint16]string{}}
	trust := &trustFile{dir: dir, keyring: s.keyring}
	if err := trust.restoreOrWarn(s.Logger); err != nil {
		return from, err
	}
	// It holds its port, so that a wrong address shows now, and not when a seat depends on it.
	ln, err := net.Listen("tcp", p.Server.Listen)
	if err != nil {
		return from, listenError{p.Server.Listen, err}
	}
	defer ln.Close()
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			conn.Close()
		}
	}()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	g, ctx := errgroup.WithContext(ctx)
	if err := opts.serveMetrics(ctx, g, s.status); err != nil {
		return from, err
	}
	s.Logger.Info("waiting for a seat", "name", p.Identity.Name, "address", p.Offer().Address)
	g.Go(func() error { return trust.follow(ctx) })
	g.Go(func() error {
		defer stop()
		return s.offer(ctx)
	})
	err = g.Wait()
	if err == nil && !s.Waiting {
		_, err = trust.save()
	}
	return s.standing, err
}

func (s *spare) offer(ctx context.Context) error {
	suitor := admin.NewSuitor(s.dir.p, s.keyring, s.Groups.Layout())
	defer suitor.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker, began := time.NewTicker(acceptor.OfferInterval), time.Now()
	defer ticker.Stop()
	answers := make(chan admin.Answer[admin.Prospect])
	offer := func() {
		if s.hasWorkingDisk() {
			suitor.Offer(ctx, answers)
		}
	}
	for offer(); s.Waiting; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			offer()
		case a := <-answers:
			if a.View == nil {
				s.noteFailure(a, time.Since(began) >= unheardWait)
			} else if err := s.consider(a, suitor.Layout()); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasWorkingDisk reports whether the machine could serve. Otherwise it would leave its seat empty, and to even out the
// zones the group may have taken that from one that can.
func (s *spare) hasWorkingDisk() bool {
	if s.diskFault == nil && time.Since(s.triedAt) < diskTrialInterval {
		return true
	}
	err := s.dir.saveStanding(s.standing)
	if usage, unknown := s.dir.fs.GetDiskUsage(s.dir.path); err == nil && unknown == nil && usage.AvailBytes < reserveOf(usage) {
		err = fmt.Errorf("only %d bytes are free", usage.AvailBytes)
	}
	if err != nil && s.diskFault == nil {
		s.Logger.Error("the disk is failing or nearly full; this spare takes no seat until that is mended", "dir", s.dir.path, "err", err)
	} else if err == nil && s.diskFault != nil {
		s.Logger.Info("the disk works again", "dir", s.dir.path)
	}
	s.triedAt, s.diskFault = time.Now(), err
	return err == nil
}

// consider takes in a member's answer. told is what all of them have said.
func (s *spare) consider(a admin.Answer[admin.Prospect], told protocol.Layout) error {
	p := s.dir.p
	if s.heardAt.Swap(time.Now().UnixNano()) == 0 && s.Standby != nil {
		s.Standby()
	}
	layout, news := s.Groups.Layout().Merge(told)
	if _, listed := layout.Group(p.Group()); !listed {
		return nil
	}
	seat, seated := config.SeatOf(layout, p.Identity.Machine())
	switch {
	case a.View.Never:
		return errors.New(a.View.Obstacle)
	case layout.Retired(p.Group()):
		return fmt.Errorf("group %d has retired, so it needs no spare", p.Group())
	case seated && a.View.Settings != nil:
		s.Logger.Info("the group has given this machine a seat", "acceptor", seat.ID)
		s.standing = standing{Groups: admin.GroupsOf(layout), Settings: *a.View.Settings}
		return nil
	}
	s.complain(a, "a member will give this spare no seat for now", a.View.Obstacle)
	if s.Groups = admin.GroupsOf(layout); news {
		if err := s.dir.saveStanding(s.standing); err != nil {
			s.Logger.Warn("the disk does not work", "dir", s.dir.path, "err", err)
		}
	}
	return nil
}

// noteFailure passes over a member that is only away, as long as another answers.
func (s *spare) noteFailure(a admin.Answer[admin.Prospect], overdue bool) {
	switch refused := strings.Contains(a.Error, "remote error: tls") || strings.HasPrefix(a.Error, "40"); {
	case refused:
		s.complain(a, "a member refuses this spare: this credential may have expired or been revoked", a.Error)
	case overdue && !s.heard():
		s.complain(a, "no member of the group answers this spare", a.Error)
	}
}

func (s *spare) complain(a admin.Answer[admin.Prospect], what, why string) {
	if why == "" {
		delete(s.reported, a.Acceptor)
	} else if s.reported[a.Acceptor] != what {
		s.reported[a.Acceptor] = what
		s.Logger.Warn(what, "acceptor", a.Acceptor, "address", a.Address, "reason", why)
	}
}

func (s *spare) heard() bool { return time.Since(time.Unix(0, s.heardAt.Load())) < unheardWait }

func (s *spare) status(context.Context) (admin.Status, error) {
	id := s.dir.p.Identity
	return admin.Status{Acceptor: id.Acceptor, Standby: &admin.Standby{Name: id.Name, Heard: s.heard()}}, nil
}
