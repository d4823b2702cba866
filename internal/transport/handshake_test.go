package transport_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

const listenerName = "listener.test"

type authority struct {
	cert *x509.Certificate
	key  ed25519.PrivateKey
}

func newAuthority(t testing.TB) *authority {
	a := new(authority)
	a.cert, a.key = a.issue(t, &x509.Certificate{IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign})
	return a
}

func (a *authority) issue(t testing.TB, template *x509.Certificate) (*x509.Certificate, ed25519.PrivateKey) {
	public, key, err := ed25519.GenerateKey(nil)
	check(t, err)
	template.NotAfter = time.Now().Add(24 * time.Hour)
	parent, signer := a.cert, a.key
	if parent == nil {
		template.Subject.CommonName = "authority"
		parent, signer = template, key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, public, signer)
	check(t, err)
	cert, err := x509.ParseCertificate(der)
	check(t, err)
	return cert, key
}

func (a *authority) config(t testing.TB, names ...string) *tls.Config {
	cert, key := a.issue(t, &x509.Certificate{DNSNames: names})
	roots := x509.NewCertPool()
	roots.AddCert(a.cert)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{cert.Raw}, PrivateKey: key}},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func tlsNetwork(t testing.TB, seed uint64, c netfault.Conditions, dialer, listener *tls.Config) *network {
	n := newNetwork(seed, c)
	n.dialer.config = transport.Config{TLS: dialer}
	n.listener.config = transport.Config{TLS: listener, Listen: true}
	n.boot()
	t.Cleanup(func() { n.dialer.Shutdown(); n.listener.Shutdown() })
	return n
}

func TestHandshakeSurvivesLoss(t *testing.T) {
	a := newAuthority(t)
	var names []string
	for i := range 400 { // a certificate of several packets
		names = append(names, fmt.Sprintf("service-%d.test", i))
	}
	dialer, listener := a.config(t, names...), a.config(t, listenerName)
	for seed := range uint64(50) {
		n := tlsNetwork(t, seed, netfault.Conditions{Loss: 0.2, Duplicate: 0.1, Reorder: 0.1}, dialer, listener)
		n.await(t, "a session", 400*ms, n.up)
		if n.dialer.cert.DNSNames[0] != listenerName || len(n.listener.cert.DNSNames) != len(names) {
			t.Fatal("wrong certificates")
		}
		l := newLedger(t, n.dialer)
		l.send(100)
		n.await(t, "delivery", 100*ms, l.settled)
	}
}

func TestStrangersAreRefused(t *testing.T) {
	ours, theirs := newAuthority(t), newAuthority(t)
	dialer, listener := ours.config(t, "dialer.test"), ours.config(t, listenerName)
	showing := func(base, other *tls.Config) *tls.Config {
		base = base.Clone()
		base.Certificates = other.Certificates
		return base
	}
	lax := listener.Clone()
	lax.ClientAuth = tls.NoClientCert
	for name, configs := range map[string][2]*tls.Config{
		"foreign dialer":           {showing(dialer, theirs.config(t, "dialer.test")), listener},
		"anonymous dialer":         {showing(dialer, &tls.Config{}), listener},
		"foreign listener":         {dialer, showing(listener, theirs.config(t, listenerName))},
		"listener of another name": {dialer, ours.config(t, "other.test")},
		"listener asks for none":   {dialer, lax},
	} {
		t.Run(name, func(t *testing.T) {
			n := tlsNetwork(t, 1, netfault.Conditions{}, configs[0], configs[1])
			n.run(time.Second)
			if n.dialer.connects+n.listener.connects > 0 {
				t.Error("connected")
			}
			if failures := n.dialer.Stats().HandshakeFailures; failures < 2 || failures > 15 {
				t.Errorf("%d failed attempts in a second", failures)
			}
		})
	}
}

func TestListenerRestartsDuringHandshake(t *testing.T) {
	for at := time.Duration(0); at < 7*ms; at += 500 * us {
		n := newNetwork(1, netfault.Conditions{Delay: ms})
		n.run(at)
		n.listener.boot()
		n.await(t, "a session", 200*ms, n.up)
	}
}

// record returns a network after a handshake and some messages, and what its
// dialer sent.
func record(t testing.TB) (n *network, packets [][]byte) {
	n = newNetwork(1, netfault.Conditions{})
	n.dialer.onPacket = func(p []byte) { packets = append(packets, p) }
	n.await(t, "a session", time.Second, n.up)
	n.dialer.send([]byte("a secret"))
	n.dialer.send(make([]byte, 3000))
	n.run(10 * ms)
	return n, packets
}

func TestUnprovedAddressGetsNoMoreThanItSent(t *testing.T) {
	_, packets := record(t)
	n := newNetwork(1, netfault.Conditions{}) // the same cookie key, and no session yet
	victim := netip.MustParseAddrPort("10.9.9.9:9")
	for _, packet := range packets {
		for size := range len(packet) + 1 {
			n.listener.Receive(n.now, victim, packet[:size])
			answer := 0
			next := n.listener.Flush(n.now, func(_ netip.AddrPort, p []byte) { answer += len(p) })
			if answer > size || next != transport.Never {
				t.Fatalf("%x earned %d bytes, and a timer at %v", packet[:size], answer, next)
			}
		}
	}
}

func TestTamperingChangesNothing(t *testing.T) {
	n, packets := record(t)
	n.listener.onMessage = func([]byte) { t.Fatal("a replayed or forged message was delivered") }
	n.dialer.onMessage = n.listener.onMessage

	// One packet is intercepted, so that forgeries of it are not mere replays.
	n.dialer.link.Cut = true
	n.dialer.onPacket = func(p []byte) { packets = append(packets, p) }
	n.dialer.send([]byte("intercepted"))
	n.run(us)
	n.dialer.link.Cut, n.dialer.onPacket = false, nil

	for i, packet := range packets {
		if bytes.Contains(packet, []byte("a secret")) {
			t.Error("a message travelled in the clear")
		}
		if i < len(packets)-1 {
			n.listener.receive(packet)
		}
		for j := range packet {
			n.listener.receive(packet[:j])
			for bit := range 8 {
				forged := bytes.Clone(packet)
				forged[j] ^= 1 << bit
				n.listener.receive(forged)
				n.dialer.receive(forged) // among them, reflections with the right id
			}
		}
	}

	delivered := 0
	n.listener.onMessage = func([]byte) { delivered++ }
	n.run(10 * time.Second)
	if delivered != 1 || n.listener.connects != 1 || n.dialer.disconnects+n.listener.disconnects > 0 {
		t.Errorf("%d deliveries, %d sessions, %d+%d ended", delivered, n.listener.connects, n.dialer.disconnects, n.listener.disconnects)
	}
}

func TestReplayedSessionIsNotAccepted(t *testing.T) {
	a := newAuthority(t)
	n := tlsNetwork(t, 1, netfault.Conditions{}, a.config(t, "dialer.test"), a.config(t, listenerName))
	var packets [][]byte
	n.dialer.onPacket = func(p []byte) { packets = append(packets, p) }
	n.await(t, "a session", time.Second, n.up)
	n.dialer.send([]byte("once"))
	n.run(10 * ms)
	n.dialer.Shutdown()
	n.dialer.flushAt, n.dialer.onPacket = n.now, nil
	n.run(10 * ms)

	n.listener.onMessage = func([]byte) { t.Error("delivered again") }
	for _, packet := range packets {
		n.listener.receive(packet)
	}
	if s := n.listener.Stats(); s.Handshakes != 1 || s.HandshakeFailures != 1 {
		t.Errorf("%+v", s)
	}
}

func FuzzPacket(f *testing.F) {
	_, packets := record(f)
	for _, packet := range packets {
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		n, _ := record(t)
		l := newLedger(t, n.dialer)
		n.listener.receive(packet)
		n.dialer.receive(packet)
		l.send(100)
		n.await(t, "delivery", 100*ms, l.settled)
	})
}

// Each end gets the processor only now and then, as on a starved machine, and no packet is lost. That must slow
// a handshake down, but one that is advancing is not given up.
func TestAStarvedHandshakeIsNotBegunAgain(t *testing.T) {
	for _, wait := range []time.Duration{500 * ms, 2 * time.Second} {
		t.Run(fmt.Sprint("meanWait=", wait), func(t *testing.T) {
			var slowest time.Duration
			again := 0
			for seed := range uint64(100) {
				n := newNetwork(seed, netfault.Conditions{})
				for _, h := range []*host{n.dialer, n.listener} {
					var turn func()
					turn = func() {
						h.resume()
						n.at(n.now+us, func() { h.paused = true })
						n.at(n.now+wait/2+time.Duration(n.rand.Int64N(int64(wait))), turn)
					}
					n.at(0, turn)
				}
				n.await(t, "a session", time.Hour, n.up)
				if slowest = max(slowest, n.now); n.dialer.Stats().HandshakeFailures > 0 {
					again++
				}
			}
			if t.Logf("the slowest took %v", slowest.Round(100*ms)); again > 0 {
				t.Errorf("%d of 100 were given up and begun again", again)
			}
		})
	}
}
