package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	// callTimeout is longer than any vote deadline, so it ends only calls that are hung.
	callTimeout    = 5 * time.Second
	maxReplyBytes  = 64 << 20
	maxConnections = 128
)

// A Service makes JSON calls to the process beside the agent.
type Service struct {
	base   string
	client *http.Client
	dial   func(ctx context.Context, network, address string) (net.Conn, error)
}

// NewService takes http://HOST:PORT/PATH, with a loopback host, or unix:PATH. Whoever can
// call a participant's endpoints can break atomicity, so they stay off the network.
func NewService(address string) (*Service, error) {
	transport := &http.Transport{MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: time.Second}
	s := &Service{dial: new(net.Dialer).DialContext, client: &http.Client{
		Transport:     transport,
		Timeout:       callTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	if path, isUnix, err := socketPath(address); err != nil {
		return nil, err
	} else if isUnix {
		s.base = "http://localhost"
		s.dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
			if err := checkPrivate(path); err != nil {
				return nil, err
			}
			return new(net.Dialer).DialContext(ctx, "unix", path)
		}
		transport.DialContext = s.dial
		return s, nil
	}
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" || u.RawQuery != "" || u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback() {
		return nil, fmt.Errorf("%q is not a service on this machine, such as http://127.0.0.1:8080/keelwright or unix:/run/yard.sock", address)
	}
	s.base = strings.TrimSuffix(address, "/")
	return s, nil
}

// Call posts a request to an endpoint, and decodes the reply unless reply is nil.
func (s *Service) Call(ctx context.Context, endpoint string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, s.base+endpoint, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	// Every call may be repeated. This header, which is not sent, tells net/http so, and it then
	// tries again if the service had just closed an idle connection.
	req.Header["Idempotency-Key"] = nil
	resp, err := s.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(resp.Body, maxReplyBytes)); err != nil {
		return fmt.Errorf("reading the reply to %s: %w", endpoint, err)
	}
	// Not any 2xx: "202 Accepted" says that the work is not yet done.
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusNoContent {
		return fmt.Errorf("%s answered %s: %.200s", endpoint, resp.Status, bytes.TrimSpace(body))
	}
	if reply == nil {
		return nil
	}
	if err := json.Unmarshal(body, reply); err != nil {
		return fmt.Errorf("%s answered %.100q: %w", endpoint, body, err)
	}
	return nil
}
