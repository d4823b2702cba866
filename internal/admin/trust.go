package admin

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

const (
	trustPath          = "/v1/trust"
	trustVersionHeader = "Keelwright-Trust" // of every reply
)

// Trust is whom one acceptor trusts, and who it is talking to.
type Trust struct {
	Signed  []byte           `json:"signed"` // a [pki.Trust]
	Version int64            `json:"version"`
	InUse   []pki.Credential `json:"in_use"` // its own, and those of its sessions
}

// Rejections count what an acceptor has turned away. For packets see [Link].
type Rejections struct {
	// Certificates, in a handshake or during a session. These three count from the process's start.
	Foreign uint64 `json:"foreign"`
	Expired uint64 `json:"expired"`
	Revoked uint64 `json:"revoked"`

	Shed           uint64 `json:"shed"`           // handshakes, when too many were pending
	Malformed      uint64 `json:"malformed"`      // sessions that sent nonsense, or a forged trust list
	Forbidden      uint64 `json:"forbidden"`      // messages and requests that a credential does not allow
	Impersonations uint64 `json:"impersonations"` // votes in the name of another service

	Connections uint64 `json:"connections"` // to this API, closed to make room for newer ones; counts from the process's start

	// What went beyond one credential's share.
	Sessions uint64 `json:"sessions"` // refused, because it had too many or opened them too fast
	Backlogs uint64 `json:"backlogs"` // sessions ended because they held too much memory
	Packets  uint64 `json:"packets"`  // left for their sender to repeat, because its queue was full

	Submissions uint64 `json:"submissions"` // refused, because it had filled an epoch; for the others see Status.Refusals
	Recoveries  uint64 `json:"recoveries"`  // requests that would have begun a ballot, left for their sender to repeat
	Lookups     uint64 `json:"lookups"`     // left likewise, because too many were waiting for the archive
	Reports     uint64 `json:"reports"`     // from a participant, during a recovery
	Claims      uint64 `json:"claims"`      // that a service has settled
	Calls       uint64 `json:"calls"`       // and their replies, which were not relayed to a full link
}

// An Offender is a credential that has gone beyond its share of an acceptor in the last ten minutes.
// That need not be malice: it may be one that too many processes share.
type Offender struct {
	Holder     string `json:"holder"`
	Key        string `json:"key"`
	Sessions   int    `json:"sessions"`
	InFlight   int    `json:"in_flight"`
	TurnedAway uint64 `json:"turned_away"` // its submissions, recoveries, lookups, reports, claims and calls
}

func routeTrust(mux *http.ServeMux, keyring *config.Keyring, src Source) {
	answer := func(w http.ResponseWriter, r *http.Request) {
		trust, err := src.Trust(r.Context())
		reply(w, trust, err)
	}
	mux.HandleFunc("GET "+trustPath, answer)
	mux.HandleFunc("POST "+trustPath, func(w http.ResponseWriter, r *http.Request) {
		signed, err := io.ReadAll(http.MaxBytesReader(w, r.Body, pki.MaxTrustBytes))
		if err == nil {
			err = keyring.Offer(signed)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		answer(w, r)
	})
}

// Trust offers every acceptor a signed list, unless that is nil, and returns what each then has on disk.
func (c *Client) Trust(ctx context.Context, signed []byte) []Answer[Trust] {
	return askAll[Trust](ctx, c, trustPath, signed)
}

// catchUp fetches an acceptor's list, if that is of a later version than the client's.
func (c *Client) catchUp(ctx context.Context, a config.Acceptor, version string) {
	ours, _ := c.keyring.Trust()
	if n, _ := strconv.ParseInt(version, 10, 64); n <= ours.Version {
		return
	}
	var theirs Trust
	if _, err := c.request(ctx, a, trustPath, nil, &theirs); err == nil {
		_ = c.keyring.Offer(theirs.Signed) // one that is not authentic changes nothing
	}
	if c.profile.Path() == "" { // the authority's envoy, whose list is saved with the authority
		return
	}
	if err := c.keyring.SaveRevoked(); err != nil {
		slog.Warn("cannot save a revocation", "err", err)
	}
}

// checkNotRevoked is for a certificate that a handshake has verified, since a connection can outlast a revocation.
func (c *Client) checkNotRevoked(cert *x509.Certificate) error {
	if _, err := c.keyring.Verify(cert, ""); errors.Is(err, pki.ErrRevoked) {
		c.forgetLinks() // its acceptor may have a new key by now
		return err
	}
	return nil
}

// LatestList is the latest signed list that the client has heard of, or nil.
func (c *Client) LatestList() []byte {
	trust, _ := c.keyring.Trust()
	return trust.Signed
}

// HasHeard reports whether an entry is on a list that the client has been given, or that an acceptor had when it answered.
func (c *Client) HasHeard(entry pki.KeyID) bool {
	trust, _ := c.keyring.Trust()
	return trust.Revokes(entry)
}
