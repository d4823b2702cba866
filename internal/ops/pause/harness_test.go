package pause_test

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/pause"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

var (
	accounts = []string{"vessel", "yard", "customs"}
	quiet    = keelwright.WithLogger(slog.New(slog.DiscardHandler))
)

// A bank is three services whose balances always add up to zero.
type bank struct {
	*testing.T
	cluster  *keelwrighttest.Cluster
	ctx      context.Context // its deadline only ends a test that hangs
	admin    *config.Profile
	branches map[string]*branch
}

type branch struct {
	disk    *vfs.MemFS
	db      *embedded.DB
	service *keelwright.Service
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newBank(t *testing.T) *bank {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	b := &bank{T: t, cluster: keelwrighttest.New(t), ctx: ctx, branches: map[string]*branch{}}
	b.admin = must(config.Load(filepath.Join(filepath.Dir(b.cluster.ClientProfile("any")), "admin.toml")))
	for _, name := range accounts {
		b.serve(name, b.open(vfs.NewCrashableMem()))
	}
	return b
}

// open opens a store whose payloads are amounts to add to its balance.
func (b *bank) open(disk *vfs.MemFS) *branch {
	db := must(embedded.Open("store", func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		n := must(strconv.ParseInt(string(req.Payload), 10, 64))
		if n < 0 {
			return tx.Add("debits", -n)
		}
		return tx.Add("credits", n)
	}, embedded.WithFS(disk)))
	b.Cleanup(func() { db.Close() })
	return &branch{disk: disk, db: db}
}

func (b *bank) serve(name string, at *branch, opts ...keelwright.Option) {
	service := must(keelwright.Start(b.ctx, b.cluster.ServiceProfile(name), at.db, append(opts, quiet)...))
	b.Cleanup(func() { service.Close() })
	at.service, b.branches[name] = service, at
	b.cluster.Await(name)
}

func total(branches map[string]*branch) (sum int64) {
	for name, at := range branches {
		sum += must(at.db.Count(name, "credits")) - must(at.db.Count(name, "debits"))
	}
	return sum
}

// backUp copies what each disk has synced, one after another. It returns a function that opens the copies.
func (b *bank) backUp() func() map[string]*branch {
	disks := map[string]*vfs.MemFS{}
	for name, at := range b.branches {
		disks[name] = at.disk.CrashClone(vfs.CrashCloneCfg{})
		time.Sleep(20 * time.Millisecond)
	}
	return func() map[string]*branch {
		copies := map[string]*branch{}
		for name, disk := range disks {
			copies[name] = b.open(disk)
		}
		return copies
	}
}

// pause pauses every account, and expects that to hold.
func (b *bank) pause(f func()) {
	b.Helper()
	r, err := pause.Run(b.ctx, b.admin, accounts, 0, f)
	if err != nil || !r.Held {
		b.Fatalf("the pause gave %+v, %v", r, err)
	}
	b.Log("paused for", r.Paused)
}

func transfer(n int) []keelwright.Op {
	return []keelwright.Op{op("vessel", -3*n), op("yard", n), op("customs", 2*n)}
}

func op(service string, n int) keelwright.Op {
	return keelwright.Op{Service: service, Payload: []byte(strconv.Itoa(n))}
}

// styles has each way in which a client can make a transfer.
func (b *bank) styles(c *keelwright.Client) map[string]func(n int) error {
	run := func(n int, call func(context.Context, keelwright.Op) error) error {
		_, err := c.Run(b.ctx, func(ctx context.Context) error {
			for _, op := range transfer(n) {
				if err := call(ctx, op); err != nil {
					return err
				}
			}
			return nil
		})
		return err
	}
	handle := func(ctx context.Context, call *keelwright.Call, op keelwright.Op) error {
		return call.Work().Call(ctx, keelwright.Request{Part: keelwright.Part{Service: op.Service}, Payload: op.Payload})
	}
	submit := func(n int, saved bool) error {
		tx, err := c.Begin(b.ctx, transfer(n)...)
		if err == nil && saved {
			_, err = tx.MarshalBinary()
		}
		if err != nil {
			return err
		}
		return c.Submit(b.ctx, tx)
	}
	return map[string]func(int) error{
		"commit": func(n int) error { _, err := c.Commit(b.ctx, transfer(n)...); return err },
		"submit": func(n int) error { return submit(n, false) },
		"saved":  func(n int) error { return submit(n, true) },
		"keyed": func(n int) error {
			_, err := c.Exec(b.ctx, transfer(n), keelwright.Key("yard", strconv.Itoa(n)))
			return err
		},
		"steps": func(n int) error {
			return run(n, func(ctx context.Context, op keelwright.Op) error {
				_, err := keelwright.Step(ctx, op.Service, op.Payload)
				return err
			})
		},
		"enlisted": func(n int) error {
			return run(n, func(ctx context.Context, op keelwright.Op) error {
				ctx, call, err := b.branches[op.Service].service.Enlist(ctx)
				if err != nil {
					return err
				}
				return handle(ctx, call, op)
			})
		},
		"joined": func(n int) error {
			return run(n, func(ctx context.Context, op keelwright.Op) error {
				ticket, err := keelwright.From(ctx).Ticket(op.Service, "POST /")
				if err != nil {
					return err
				}
				done := keelwright.From(ctx).Calling()
				ctx, call, err := b.branches[op.Service].service.Admit(b.ctx, ticket, "POST /")
				var receipts keelwright.Receipts
				if err == nil {
					receipts, err = call.End(handle(ctx, call, op))
				}
				done(receipts, err)
				return err
			})
		},
	}
}

// turnedAway reports whether work has failed as it would for a pause. A slow machine can make it fail in other ways.
func turnedAway(err error) bool {
	refused, isRefused := errors.AsType[*keelwright.RefusedError](err)
	aborted, isAborted := errors.AsType[*keelwright.AbortedError](err)
	return isRefused && refused.Cause == keelwright.CauseBusy || isAborted && aborted.Cause == keelwright.CauseBusy
}

// cutOff returns a context for a process whose packets to an acceptor are lost while isCut says so. It has no TCP,
// over which an acceptor that dials it would have an unknown port.
func (b *bank) cutOff(isCut func(acceptor int) bool) context.Context {
	return transport.WithEnv(b.ctx, transport.Env{Intercept: func(w transport.PacketWriter) transport.PacketWriter {
		return lossy{w, func(p transport.Packet) bool {
			return p.Addr != transport.Plain(p.Addr) || isCut(slices.IndexFunc(b.admin.Acceptors, func(a config.Acceptor) bool { return netip.MustParseAddrPort(a.Address) == transport.Plain(p.Addr) }))
		}}
	}})
}

type lossy struct {
	transport.PacketWriter
	loses func(transport.Packet) bool
}

func (l lossy) WritePackets(packets []transport.Packet) {
	l.PacketWriter.WritePackets(slices.DeleteFunc(slices.Clone(packets), l.loses))
}
