package admin

import (
	"context"
	"io"
	"net/http"

	"github.com/keelwright/keelwright/internal/cluster"
)

const trustPath = "/v1/trust"

// Trust is whom one acceptor trusts, and who it is talking to.
type Trust struct {
	Signed  []byte               `json:"signed"` // a [cluster.Trust]
	Version int64                `json:"version"`
	InUse   []cluster.Credential `json:"in_use"` // its own, and those of its sessions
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
}

func routeTrust(mux *http.ServeMux, keyring *cluster.Keyring, src Source) {
	answer := func(w http.ResponseWriter, r *http.Request) {
		trust, err := src.Trust(r.Context())
		reply(w, trust, err)
	}
	mux.HandleFunc("GET "+trustPath, answer)
	mux.HandleFunc("POST "+trustPath, func(w http.ResponseWriter, r *http.Request) {
		signed, err := io.ReadAll(http.MaxBytesReader(w, r.Body, cluster.MaxTrustBytes))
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
