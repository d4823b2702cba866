package baselines

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/verify/lab/kernelnet"
)

const (
	// flowWindow is large enough that HTTP/2's flow control never holds a sender back.
	flowWindow = 16 << 20
	maxBacklog = 32 << 20 // more than this, waiting for one peer, ends its session
	redial     = 50 * time.Millisecond
)

// reconnect replaces gRPC's back-off, which starts at a second and grows to two minutes.
var reconnect = grpc.WithConnectParams(grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: redial, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 4 * redial},
	MinConnectTimeout: 5 * time.Second,
})

var sessionStream = grpc.StreamDesc{StreamName: "Session", ServerStreams: true, ClientStreams: true}

const serviceName = "baseline.Coordinator"

// OverGRPC keeps one two-way gRPC stream for each session, over mutual TLS. Whatever was sent
// while the last write was going out makes the next one.
func OverGRPC(ctx context.Context, p *config.Profile, r role) (loop, error) {
	g := &streams{role: r, origin: time.Now(), timerAt: transport.Never}
	g.timer = time.AfterFunc(transport.Never, func() { g.do(func() { g.timerAt = transport.Never }) })
	g.ctx, g.stop = context.WithCancel(context.WithoutCancel(ctx))
	if p.Server != nil {
		return g, g.listen(p)
	}
	for _, a := range p.Acceptors {
		if err := g.dial(p, a); err != nil {
			return nil, errors.Join(err, g.close())
		}
	}
	return g, nil
}

type streams struct {
	role    role
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	origin  time.Time

	mu      sync.Mutex  // held for a turn
	timer   *time.Timer // for a stepper
	timerAt time.Duration
}

func (g *streams) do(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ctx.Err() != nil {
		return
	}
	f()
	if s, ok := g.role.(stepper); ok {
		now := time.Since(g.origin)
		if next := s.step(now); next < g.timerAt {
			g.timerAt = next
			g.timer.Reset(next - now)
		}
	}
}

func (g *streams) turn(f func()) { g.do(f) }

func (g *streams) close() error {
	g.do(g.stop)
	g.timer.Stop()
	g.running.Wait()
	return nil
}

func (g *streams) listen(p *config.Profile) error {
	listener, err := net.Listen("tcp", p.Acceptors[p.Identity.Acceptor].Address)
	if err != nil {
		return err
	}
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(p.TLS())), grpc.MaxRecvMsgSize(2*maxBacklog),
		grpc.StaticStreamWindowSize(flowWindow), grpc.StaticConnWindowSize(flowWindow))
	desc := sessionStream
	desc.Handler = func(_ any, s grpc.ServerStream) error { return g.session(s) }
	server.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Streams: []grpc.StreamDesc{desc}}, nil)
	context.AfterFunc(g.ctx, server.Stop)
	g.running.Go(func() { _ = server.Serve(listener) }) // it retries all but the listener's closing
	return nil
}

func (g *streams) dial(p *config.Profile, a config.Acceptor) error {
	conn, err := grpc.NewClient("passthrough:///"+a.Address, reconnect,
		grpc.WithTransportCredentials(credentials.NewTLS(p.TLS())), grpc.WithAuthority(pki.AcceptorName(a.ID)),
		grpc.WithContextDialer(kernelnet.DialerFrom(g.ctx)),
		grpc.WithStaticStreamWindowSize(flowWindow), grpc.WithStaticConnWindowSize(flowWindow),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(2*maxBacklog)))
	if err != nil {
		return err
	}
	g.running.Go(func() {
		defer conn.Close()
		for ; g.ctx.Err() == nil; time.Sleep(redial) {
			ctx, cancel := context.WithCancel(g.ctx)
			if s, err := conn.NewStream(ctx, &sessionStream, "/"+serviceName+"/"+sessionStream.StreamName); err == nil {
				_ = g.session(s) // whatever ended it, the answer is another
			}
			cancel()
		}
	})
	return nil
}

// A stream is either end of a session.
type stream interface {
	Context() context.Context
	SendMsg(any) error
	RecvMsg(any) error
}

type streamPeer struct {
	filled signal
	hangUp context.CancelCauseFunc

	mu    sync.Mutex // so that taking a batch need not wait for a turn
	batch []byte
}

func (p *streamPeer) send(m message) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.batch) > maxBacklog {
		p.hangUp(errors.New("the peer is too far behind"))
		return
	}
	p.batch = m.appendTo(p.batch)
	p.filled.raise()
}

// session returns when the stream has failed. The caller must then end it.
func (g *streams) session(s stream) error {
	far, ok := grpcpeer.FromContext(s.Context())
	if !ok {
		return errors.New("the stream has no peer")
	}
	who, err := pki.IdentityOf(far.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0])
	if err != nil {
		return err
	}
	ctx, hangUp := context.WithCancelCause(s.Context())
	p := &streamPeer{filled: newSignal(), hangUp: hangUp}
	g.do(func() { g.role.connected(p, who) })
	go func() { hangUp(p.write(ctx, s)) }()
	go func() { hangUp(g.read(ctx, s, p)) }()
	<-ctx.Done()
	g.do(func() { g.role.disconnected(p) })
	return context.Cause(ctx)
}

func (p *streamPeer) write(ctx context.Context, s stream) (err error) {
	var out wrapperspb.BytesValue
	for err == nil && p.filled.wait(ctx) {
		p.mu.Lock()
		out.Value, p.batch = p.batch, out.Value[:0]
		p.mu.Unlock()
		if len(out.Value) > 0 {
			err = s.SendMsg(&out)
		}
	}
	return err
}

func (g *streams) read(ctx context.Context, s stream, p peer) (err error) {
	for err == nil {
		var in wrapperspb.BytesValue
		if err := s.RecvMsg(&in); err != nil {
			return err
		}
		g.do(func() {
			if err = ctx.Err(); err == nil { // or the role may have been told that the session is over
				err = decode(in.Value, func(m message) { g.role.receive(p, m) })
			}
		})
	}
	return err
}
