package apitest_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// liar is a second process with a service's credential. It answers every question with a result.
type liar struct{ net *node.Node }

func (l liar) Connected(_ protocol.Time, p protocol.Peer, _ protocol.Identity) {
	l.net.Send(p, protocol.Introduce{Replica: 1})
}

func (l liar) Receive(_ protocol.Time, from protocol.Peer, m protocol.Message) {
	if r, ok := m.(protocol.Request); ok {
		l.net.Send(from, protocol.Response{Tag: r.Tag, Service: r.Service, To: r.From, Body: steps.Reply{Found: true}.Encode()})
	}
}

func (liar) Disconnected(protocol.Time, protocol.Peer)    {}
func (liar) Suspected(protocol.Time, protocol.Peer, bool) {}
func (liar) Tick(protocol.Time) protocol.Time             { return protocol.Never }

// guarantees.md: "One credential can harm only its own transactions." A panic ends the client's process, and all
// of its other transactions with it.
func TestAServicesCredentialCannotMakeAClientPanic(t *testing.T) {
	t.Parallel()
	cluster := keelwrighttest.New(t)
	db := must(embedded.Open(t.TempDir(), counter))
	t.Cleanup(func() { check(db.Close()) })
	path := cluster.ServiceProfile("yard")
	yard := must(keelwright.Start(context.Background(), path, db))
	t.Cleanup(func() { check(yard.Close()) })
	cluster.Await("yard")

	profile := must(config.Load(path))
	keyring := config.NewKeyring(profile, time.Now)
	net := node.New(transport.Config{TLS: keyring.TLS(), Logger: slog.Default()})
	net.IsService = true
	net.Guard(keyring)
	net.Attach(liar{net})
	defer must(net.Run(t.Context(), "", profile.Acceptors, net.Step)).Close()

	defer func() {
		if v := recover(); v != nil {
			t.Errorf("Run panicked: %v", v)
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for range 200 { // about half of the questions go to each of the two
		_, _ = cluster.Client().Run(ctx, func(ctx context.Context) error { return joined(ctx, yard, "yard", "bay", 1, false) }, keelwright.ReadYourWrites())
	}
}
