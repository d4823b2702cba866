package admin

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

const requestTimeout = 10 * time.Second

// Serve answers on ln until ctx ends. It then closes ln and returns nil.
func Serve(ctx context.Context, ln *Listener, keyring *config.Keyring, src Source) error {
	server := &http.Server{
		Handler:        adminsOnly(keyring, &ln.callers, http.TimeoutHandler(routes(keyring, src), requestTimeout, "the acceptor did not answer in time")),
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ConnContext:    withConnection,
		ReadTimeout:    requestTimeout,
		WriteTimeout:   2 * requestTimeout,
		MaxHeaderBytes: 8 << 10,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				ln.callers.forget(conn.RemoteAddr().String())
			}
		},
		// Otherwise any unauthenticated peer could fill the log with failed handshakes.
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(tls.NewListener(ln, keyring.TLS())); ctx.Err() == nil {
		return err
	}
	return nil
}

func adminsOnly(keyring *config.Keyring, open *callers, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		role := roleFor(r.URL.Path, r.TLS.PeerCertificates[0])
		// The handshake has verified the certificate, but a connection can outlast a revocation.
		credential, err := keyring.Require(r.TLS.PeerCertificates[0], role)
		if err != nil {
			w.Header().Set("Connection", "close")
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		if role == pki.RoleAdmin || r.URL.Path == sparePath { // a spare that waits has no session that would show its key
			open.note(r.RemoteAddr, credential)
		}
		if role == pki.RoleAdmin {
			keepConnection(r.Context())
		}
		trust, _ := keyring.Trust()
		w.Header().Set(trustVersionHeader, strconv.FormatInt(trust.Version, 10))
		next.ServeHTTP(w, r)
	})
}

func routes(keyring *config.Keyring, src Source) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, r *http.Request) {
		status, err := src.Status(r.Context())
		reply(w, status, err)
	})
	mux.HandleFunc("GET /v1/tx/{id}", withID(func(ctx context.Context, id keelwright.ID) (any, error) {
		return src.Transaction(ctx, id)
	}))
	mux.HandleFunc("POST /v1/tx/{id}/give-up", withID(func(ctx context.Context, id keelwright.ID) (any, error) {
		return struct{}{}, src.GiveUp(ctx, id)
	}))
	routePending(mux, src)
	routeRecent(mux, src)
	routeCommits(mux, src)
	routeForce(mux, src)
	routeGroups(mux, src)
	routeTrust(mux, keyring, src)
	routeMembership(mux, keyring, src)
	if giver, ok := src.(SeatGiver); ok {
		routeSpares(mux, keyring, giver)
	}
	return mux
}

// withID handles a path that has a transaction's id in it.
func withID(answer func(context.Context, keelwright.ID) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		id, err := keelwright.ParseID(r.PathValue("id"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		body, err := answer(r.Context(), id)
		reply(w, body, err)
	}
}

func reply(w http.ResponseWriter, body any, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(body) // it fails only if the caller has gone
}
