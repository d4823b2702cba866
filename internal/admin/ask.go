package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
)

const maxReplyBytes = 16 << 20

// An Answer is one acceptor's view, or why there is none.
type Answer[T any] struct {
	Acceptor uint16 `json:"acceptor"`
	Address  string `json:"address"`
	View     *T     `json:"view,omitempty"`
	Error    string `json:"error,omitempty"` // set when View is nil

	from *x509.Certificate
}

// Group is the group of the acceptor that was asked.
func (a Answer[T]) Group() protocol.GroupID { return protocol.AcceptorID(a.Acceptor).Group() }

// Silent picks out the answers that have no view.
func Silent[T any](answers []Answer[T]) []Answer[T] {
	return slices.DeleteFunc(slices.Clone(answers), func(a Answer[T]) bool { return a.View != nil })
}

// Count is how many of a group's members gave a view that is ok.
func Count[T any](answers []Answer[T], g protocol.GroupID, ok func(*T) bool) (n int) {
	for _, a := range answers {
		if a.Group() == g && a.View != nil && ok(a.View) {
			n++
		}
	}
	return n
}

// askAll asks the acceptors that the client knows of, and those that they tell it of. It stops
// waiting for one that turns out to have been retired or replaced. With a body, it posts.
func askAll[T any](ctx context.Context, c *Client, path string, body []byte) []Answer[T] {
	c.reload()
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	type news struct {
		from   config.Acceptor
		answer *Answer[T] // nil if it has only told of the groups
	}
	heard := make(chan news)
	stop := make(chan struct{})
	defer close(stop)
	tell := func(n news) {
		select {
		case heard <- n:
		case <-stop:
		}
	}
	ask := func(a config.Acceptor) {
		var groups Groups
		if cert, err := c.request(ctx, a, groupsPath, nil, &groups); err == nil {
			c.learn(a, cert, groups)
			tell(news{from: a})
		}
		answer := Answer[T]{Acceptor: a.ID, Address: a.Address, View: new(T)}
		var err error
		if answer.from, err = c.request(ctx, a, path, body, answer.View); err != nil {
			answer.View, answer.Error = nil, err.Error()
		}
		tell(news{a, &answer})
	}
	asked := map[config.Acceptor]*Answer[T]{}
	collect := func(all []config.Acceptor) (answers []Answer[T], complete bool) {
		for _, a := range all {
			if answer, ok := asked[a]; !ok {
				asked[a] = nil
				go ask(a)
			} else if answer != nil {
				answers = append(answers, *answer)
			}
		}
		return answers, len(answers) == len(all)
	}
	for witnesses := c.witnesses(); ; {
		_, witnessed := collect(witnesses)
		answers, complete := collect(c.Acceptors())
		if complete && (witnessed || fromMajority(answers)) {
			answers = withoutRevoked(c, answers)
			c.heardMajority.Store(fromMajority(answers))
			return answers
		}
		if n := <-heard; n.answer != nil {
			asked[n.from] = n.answer
		}
	}
}

// withoutRevoked drops the view of an acceptor that answered before another had told of its revocation.
func withoutRevoked[T any](c *Client, answers []Answer[T]) []Answer[T] {
	c.mu.Lock()
	c.forgetRevoked() // an acceptor that is starting tells of a revocation before it can tell of the groups
	c.mu.Unlock()
	for i, a := range answers {
		if a.View == nil {
			continue
		}
		if err := c.checkNotRevoked(a.from); err != nil {
			answers[i].View, answers[i].Error = nil, err.Error()
		}
	}
	return answers
}

// reload takes any new credential, and has the next requests show it.
func (c *Client) reload() {
	renewed, err := c.keyring.Reload()
	if err != nil {
		slog.Warn("the profile has changed, and cannot be used; keeping the credential that it had", "err", err)
	}
	if renewed {
		c.forgetLinks()
	}
}

func (c *Client) forgetLinks() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, link := range c.links {
		link.CloseIdleConnections() // or their key would still seem to be in use
	}
	c.links = nil
}

func (c *Client) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.Timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.Timeout)
}

func (c *Client) link(name string) *http.Transport {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.links == nil {
		c.links = map[string]*http.Transport{}
	}
	if c.links[name] == nil {
		config := c.keyring.TLS()
		config.ServerName = name
		c.admitsOnlySeated(config)
		c.links[name] = &http.Transport{TLSClientConfig: config, TLSHandshakeTimeout: requestTimeout, IdleConnTimeout: requestTimeout / 2}
	}
	return c.links[name]
}

func (c *Client) request(ctx context.Context, a config.Acceptor, path string, content []byte, into any) (from *x509.Certificate, _ error) {
	target := url.URL{Scheme: "https", Host: a.Address}
	target.Path, target.RawQuery, _ = strings.Cut(path, "?")
	method := http.MethodGet
	if content != nil {
		method = http.MethodPost
	}
	r, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	response, err := c.link(a.ServerName()).RoundTrip(r)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, errors.New("no answer in time")
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(body))
	}
	if from = response.TLS.PeerCertificates[0]; path != trustPath && path != membershipPath && path != sparePath {
		c.catchUp(ctx, a, response.Header.Get(trustVersionHeader))
	}
	if err := cmp.Or(c.checkNotRevoked(from), checkSeat(a, path, from)); err != nil {
		return nil, err
	}
	return from, json.Unmarshal(body, into)
}
