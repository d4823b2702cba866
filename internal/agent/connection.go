package agent

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/service"
)

// A checkedStore is a [Store] that stays on the same data. A service can restart without its volume, or on a backup, while its
// agent runs on. That breaks every connection, so each new one is checked before it carries a call.
type checkedStore struct {
	*Store
	identity atomic.Uint64                   // the first that it gave
	latest   atomic.Pointer[keelwright.Part] // the last that it said it had committed
	mark     atomic.Pointer[keelwright.Part] // one just below the last mark that it took
	service  atomic.Pointer[string]
	wasDown  atomic.Bool
	restarts atomic.Uint64 // that may have lost something
}

func newCheckedStore(address string) (*checkedStore, error) {
	store, err := NewStore(address)
	if err != nil {
		return nil, err
	}
	s := &checkedStore{Store: store}
	store.client.Transport.(*http.Transport).DialContext = s.connect
	return s, nil
}

// Identity implements [keelwright.Store].
func (s *checkedStore) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	service.CountSomeFailovers(ctx, s.restarts.Load)
	identity, err := s.Store.Identity(ctx, fresh)
	s.identity.CompareAndSwap(0, identity)
	return identity, err
}

// Commit implements [keelwright.Store].
func (s *checkedStore) Commit(ctx context.Context, p keelwright.Part) error {
	err := s.Store.Commit(ctx, p)
	if err == nil {
		s.latest.Store(&p)
	}
	return err
}

// Confirm implements [keelwright.Store]. It notes a name under which the service may be asked for a mark.
func (s *checkedStore) Confirm(ctx context.Context, p keelwright.Part) error {
	s.service.CompareAndSwap(nil, &p.Service)
	return s.Store.Confirm(ctx, p)
}

// Forget implements [keelwright.Store].
func (s *checkedStore) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	err := s.Store.Forget(ctx, floors)
	if service := s.service.Load(); err == nil && service != nil && len(floors) > 0 && protocol.SeriesID(floors[0].Series).IsMark() {
		below := protocol.ID{Epoch: protocol.Epoch{Series: protocol.SeriesID(floors[0].Series), Number: floors[0].Number - 1}}
		s.mark.Store(&keelwright.Part{Tx: below.Bytes(), Service: *service})
	}
	return err
}

func (s *checkedStore) connect(ctx context.Context, network, address string) (net.Conn, error) {
	c := &connection{dial: func() (net.Conn, error) { return s.dial(ctx, network, address) }}
	err := s.check(ctx, storeOf(&Service{base: s.base, client: &http.Client{Transport: c, CheckRedirect: s.client.CheckRedirect}}))
	if err == nil {
		err = c.open(time.Time{})
	}
	if err != nil {
		s.wasDown.Store(true)
		c.close()
		return nil, err
	}
	return c.conn, nil
}

// check refuses other data. If it is ours but may be older, the participant looks for all that the acceptors have on record.
func (s *checkedStore) check(ctx context.Context, found *Store) error {
	want := s.identity.Load()
	if want == 0 {
		s.wasDown.Store(false)
		return nil
	}
	identity, err := found.Identity(ctx, rand.Uint64()|1)
	if err != nil {
		return err
	} else if identity != want {
		return fmt.Errorf("%w: the service has restarted with the store %016x in place of %016x, and has been given no work. Check its volume or its database",
			keelwright.ErrWrongStore, identity, want)
	}
	for _, written := range []*atomic.Pointer[keelwright.Part]{&s.latest, &s.mark} {
		if part := written.Load(); part != nil {
			if err := found.Confirm(ctx, *part); err != nil && !errors.Is(err, keelwright.ErrForgotten) {
				s.restarts.Add(1)
				written.CompareAndSwap(part, nil) // the participant's check begins with a new mark
			}
		}
	}
	if s.wasDown.Load() {
		s.restarts.Add(1)
		s.wasDown.Store(false)
	}
	return nil
}

// A connection carries the calls that check it. If the service closes it after a reply, the next is made at once.
type connection struct {
	dial  func() (net.Conn, error)
	conn  net.Conn
	spent bool
}

func (c *connection) open(deadline time.Time) (err error) {
	if c.conn == nil || c.spent {
		c.close()
		if c.conn, err = c.dial(); err != nil {
			return err
		}
	}
	return c.conn.SetDeadline(deadline)
}

func (c *connection) close() {
	if c.conn != nil {
		c.conn.Close()
	}
}

// RoundTrip implements [http.RoundTripper].
func (c *connection) RoundTrip(req *http.Request) (*http.Response, error) {
	if err := c.open(time.Now().Add(callTimeout)); err != nil {
		return nil, err
	}
	if err := req.Write(c.conn); err != nil {
		return nil, err
	}
	resp, err := http.ReadResponse(bufio.NewReader(c.conn), req)
	c.spent = err != nil || resp.Close
	return resp, err
}
