package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// A machine that has no seat has no session either. It keeps offering itself to each member of its group, and reads in the
// answers whether it has been given a seat. That is all that a spare's credential allows.

const (
	sparePath     = "/v1/spare"
	maxOfferBytes = 1 << 10
)

// A Spare is a machine that waits for a seat.
type Spare struct {
	Name    string `json:"name"` // of its credential
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
}

// Seats is what a member of an even group knows of them.
type Seats struct {
	Holder   string        `json:"holder,omitempty"` // the name of its own credential, if the group has given it its seat
	Empty    []uint16      `json:"empty,omitempty"`  // the acceptors that have been silent for SpareAfter
	Spares   []Spare       `json:"spares,omitempty"`
	Obstacle string        `json:"obstacle,omitempty"` // why those can be given no seat
	After    time.Duration `json:"spare_after_ns"`
}

// Offered reports whether the named machine waits for a seat. An odd group's seats are nil.
func (s *Seats) Offered(name string) bool {
	return s != nil && slices.ContainsFunc(s.Spares, func(spare Spare) bool { return spare.Name == name })
}

// Standby describes a machine that waits for a seat, to its own monitor.
type Standby struct {
	Name  string
	Heard bool // a member answers it
}

// Settings are those that a spare copies from its group.
type Settings struct {
	Retention    time.Duration `json:"retention_ns"`
	VoteDeadline time.Duration `json:"vote_deadline_ns"`
	SpareAfter   time.Duration `json:"spare_after_ns"`
	Services     []string      `json:"services,omitempty"`
}

// A Prospect answers a spare's offer.
type Prospect struct {
	Signed   []byte    `json:"signed"` // a [pki.Trust]
	Groups   Groups    `json:"groups"`
	Obstacle string    `json:"obstacle,omitempty"` // why it can be given no seat for now
	Never    bool      `json:"never,omitempty"`    // or ever
	Settings *Settings `json:"settings,omitempty"` // once it has a seat
}

// A SeatGiver is a [Source] that takes spares.
type SeatGiver interface {
	Offer(context.Context, pki.Machine, protocol.Spare) (Prospect, error)
}

func routeSpares(mux *http.ServeMux, keyring *config.Keyring, src SeatGiver) {
	mux.HandleFunc("POST "+sparePath, func(w http.ResponseWriter, r *http.Request) {
		id, _ := pki.IdentityOf(r.TLS.PeerCertificates[0]) // it has been verified
		var at Spare
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxOfferBytes)).Decode(&at)
		machine := id.Machine()
		spare := protocol.Spare{Holder: config.HolderOf(machine), Name: machine.Name, Address: at.Address, Zone: at.Zone}
		if err = errors.Join(err, config.CheckSpare(spare)); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		prospect, err := src.Offer(r.Context(), machine, spare)
		trust, _ := keyring.Trust()
		prospect.Signed = trust.Signed
		reply(w, prospect, err)
	})
}

// roleFor is the role that a request needs. An acceptor that has lost its seat is a spare too.
func roleFor(path string, cert *x509.Certificate) pki.Role {
	if path != membershipPath && path != sparePath {
		return pki.RoleAdmin
	}
	if id, _ := pki.IdentityOf(cert); id.Role == pki.RoleSpare {
		return pki.RoleSpare
	}
	return pki.RoleAcceptor
}

// admitsOnlySeated has a dialer refuse a claim to a seat that the client cannot believe.
func (c *Client) admitsOnlySeated(dialer *tls.Config) {
	verify := dialer.VerifyConnection
	dialer.VerifyConnection = func(s tls.ConnectionState) error {
		if err := verify(s); err != nil {
			return err
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if id, _ := pki.IdentityOf(s.PeerCertificates[0]); !config.Admits(config.Acceptors(c.seeds, c.layout), id) {
			return config.ErrNoSeat
		}
		return nil
	}
}

// checkSeat refuses the answer of a machine that has moved to another seat, unless that is about the whole cluster.
func checkSeat(asked config.Acceptor, path string, from *x509.Certificate) error {
	id, _ := pki.IdentityOf(from)
	if id.Acceptor == asked.ID || slices.Contains([]string{groupsPath, membershipPath, sparePath}, path) {
		return nil
	}
	return fmt.Errorf("its machine is now acceptor %d", id.Acceptor)
}

// A Suitor offers a machine to its group.
type Suitor struct {
	client *Client
	asking sync.Map // the acceptors that have yet to answer
	wg     sync.WaitGroup
}

// NewSuitor begins with the layout that the machine last knew.
func NewSuitor(p *config.Profile, keyring *config.Keyring, known protocol.Layout) *Suitor {
	return &Suitor{client: &Client{profile: p, keyring: keyring, seeds: config.Acceptors(p.Acceptors, known)}}
}

// offerTimeout allows for a handshake over the longest links.
const offerTimeout = 2 * time.Second

// Offer asks each member that is not still being asked, and returns at once. It sends their answers, until ctx ends.
func (s *Suitor) Offer(ctx context.Context, answers chan<- Answer[Prospect]) {
	c := s.client
	c.reload()
	own := c.profile.Offer()
	body, _ := json.Marshal(Spare{Address: own.Address, Zone: own.Zone}) // it has nothing that can fail
	c.mu.Lock()
	members := config.InGroup(config.Acceptors(c.seeds, c.layout), c.profile.Group())
	c.mu.Unlock()
	for _, a := range members {
		if _, busy := s.asking.LoadOrStore(a, true); busy || a.Address == own.Address {
			continue
		}
		s.wg.Go(func() {
			defer s.asking.Delete(a)
			limited, cancel := context.WithTimeout(ctx, offerTimeout)
			defer cancel()
			answer := Answer[Prospect]{Acceptor: a.ID, Address: a.Address, View: new(Prospect)}
			if cert, err := c.request(limited, a, sparePath, body, answer.View); err != nil {
				answer.View, answer.Error = nil, err.Error()
			} else {
				_ = c.keyring.Offer(answer.View.Signed) // one that is not authentic changes nothing
				c.learn(a, cert, answer.View.Groups)
			}
			select {
			case answers <- answer:
			case <-ctx.Done():
			}
		})
	}
}

// Layout is all that the members have told, but for those since found to be revoked.
func (s *Suitor) Layout() protocol.Layout { return s.client.Layout() }

// Close follows the end of the offers' context.
func (s *Suitor) Close() {
	s.wg.Wait()
	s.client.forgetLinks()
}
