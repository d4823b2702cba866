// Package localcluster runs a cluster of real acceptor processes on loopback, for
// `keelwright dev`, the demo and tests.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/pki"
)

const startTimeout = 30 * time.Second

// Config describes a local cluster.
type Config struct {
	Binary       string        // the keelwright command
	Dir          string        // where the cluster is, or is to be made
	Size         int           // of a group; 0 is 3, or whatever it is in Dir
	Services     []string      // each is issued a profile unless it has one
	VoteDeadline time.Duration // for a new cluster; 0 is the default
	Retention    time.Duration // likewise
}

// A Cluster is a running local cluster. Its methods are for one goroutine at a time.
type Cluster struct {
	provision.Folder
	Issuer    *config.Authority
	Inspector *admin.Client
	Acceptors []*subprocess.Process // in the order of Issuer.Acceptors; each is the latest to be started

	binary   string
	children []*subprocess.Process // in order of starting
}

// Start makes a cluster, or resumes the one in cfg.Dir, and returns once every acceptor serves.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	c := &Cluster{Folder: provision.Folder(cfg.Dir), binary: cfg.Binary}
	if err := c.prepare(ctx, cfg); err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) prepare(ctx context.Context, cfg Config) (err error) {
	if c.Issuer, err = config.LoadAuthority(c.Authority()); errors.Is(err, fs.ErrNotExist) {
		c.Issuer, err = create(cfg)
	}
	if err != nil {
		return err
	}
	if n := c.Issuer.SizeOf(c.Issuer.Acceptors[0].Group()); cfg.Size != 0 && cfg.Size != n {
		return fmt.Errorf("%s holds a cluster of %d acceptors to a group, not %d: choose another folder", cfg.Dir, n, cfg.Size)
	}
	for _, name := range cfg.Services {
		if _, err := os.Stat(c.Service(name)); err == nil {
			continue
		}
		if _, _, err := provision.Issue(ctx, c.Authority(), provision.Order{Role: "service", Names: []string{name}}); err != nil {
			return err
		}
	}
	operator, err := config.Load(c.Admin())
	if err != nil {
		return err
	}
	c.Inspector, err = admin.NewClient(operator)
	return err
}

func create(cfg Config) (*config.Authority, error) {
	size := cmp.Or(cfg.Size, 3)
	if err := config.CheckGroupSize(size); err != nil { // before that many ports are taken
		return nil, err
	}
	addresses, err := FreeAddresses(size)
	if err != nil {
		return nil, err
	}
	return provision.Create(provision.Folder(cfg.Dir), addresses, config.ServerSettings{Services: cfg.Services, VoteDeadline: cfg.VoteDeadline, Retention: cfg.Retention})
}

func (c *Cluster) start(ctx context.Context) error {
	c.Acceptors = make([]*subprocess.Process, len(c.Issuer.Acceptors))
	for _, a := range c.Issuer.Acceptors {
		// Otherwise an earlier run's acceptors would answer for the ones started here.
		if err := checkFree(a.Address); err != nil {
			return fmt.Errorf("is the cluster in %s already running? %w", c.Folder, err)
		}
		if err := c.StartAcceptor(a.ID); err != nil {
			return err
		}
	}
	return c.Await(ctx)
}

// StartAcceptor starts an acceptor that is not running. It does not wait for it to serve.
func (c *Cluster) StartAcceptor(id uint16) error {
	i := slices.IndexFunc(c.Issuer.Acceptors, func(a config.Acceptor) bool { return a.ID == id })
	if i < 0 {
		return fmt.Errorf("the cluster in %s has no acceptor %d", c.Folder, id)
	}
	p, err := c.Spawn(pki.AcceptorName(id), "serve", "--profile", c.Machine(c.Issuer.Acceptors[i]))
	if err == nil {
		c.Acceptors[i] = p
	}
	return err
}

// Await returns once every acceptor serves, and has each of the given services connected.
func (c *Cluster) Await(ctx context.Context, services ...string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := Ready(ctx, c.Inspector, services)
		if err == nil {
			return nil
		}
		if i := slices.IndexFunc(c.Acceptors, func(p *subprocess.Process) bool { return !p.Running() }); i >= 0 {
			return fmt.Errorf("%s is not running", c.Acceptors[i].Name) // Stop tells why
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("waiting for the cluster: %w: %w", ctx.Err(), err)
		case <-time.After(25 * time.Millisecond):
		}
	}
}

// Ready returns nil if every acceptor serves and has each of the services connected, and otherwise what is missing.
func Ready(ctx context.Context, inspector *admin.Client, services []string) error {
	for _, a := range inspector.Status(ctx) {
		if a.View == nil {
			return fmt.Errorf("acceptor %d: %s", a.Acceptor, a.Error)
		}
		if !a.View.Serving {
			return fmt.Errorf("acceptor %d is not serving (disk: %s)", a.Acceptor, a.View.Disk)
		}
		for _, name := range services {
			if !slices.ContainsFunc(a.View.Services, func(s admin.Service) bool { return s.Name == name && s.Connected }) {
				return fmt.Errorf("%s is not connected to acceptor %d", name, a.Acceptor)
			}
		}
	}
	return nil
}

// Watch tells ended of each acceptor that ends, and returns when ctx does or none is left. Stop
// does not report those again. ended is given the acceptor's place in c.Acceptors, and may be
// called concurrently.
func (c *Cluster) Watch(ctx context.Context, ended func(i int)) error {
	var wg sync.WaitGroup
	for i, p := range c.Acceptors {
		wg.Go(func() {
			select {
			case <-ctx.Done():
			case <-p.Done():
				p.Kill() // which forgets how it ended
				ended(i)
			}
		})
	}
	wg.Wait()
	if ctx.Err() == nil {
		return errors.New("every acceptor has ended")
	}
	return nil
}

// Stop stops every child, the latest first, and reports each that ended badly without being
// killed through [subprocess.Process.Kill]. The folder stays.
func (c *Cluster) Stop() (err error) {
	for _, p := range slices.Backward(c.children) {
		err = errors.Join(err, p.Stop())
	}
	c.children = nil
	return err
}

// FreeAddresses returns loopback addresses for n acceptors. Their ports are below the range that
// the kernel hands out by itself, so they are likely to stay free while an acceptor is down.
func FreeAddresses(n int) (addresses []string, err error) {
	span := portSpan()
	for range 1000 {
		twin := firstPort + rand.IntN(span)
		port := twin + span
		if err = claim(twin); err != nil {
			continue
		}
		address := fmt.Sprintf("127.0.0.1:%d", port)
		if err = checkFree(address); err != nil {
			continue
		}
		if addresses = append(addresses, address); len(addresses) == n {
			return addresses, nil
		}
	}
	return nil, fmt.Errorf("found no free port: %w", err)
}

// Twins are the span of ports from firstPort, and acceptors get the span after that.
const firstPort = 10000

// portSpan is narrower where Linux has been set to hand out lower ports than it usually does.
func portSpan() int {
	const usual, least = 10000, 1000
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	var low int
	if _, err := fmt.Sscan(string(setting), &low); err != nil || low < firstPort+2*least {
		return usual
	}
	return min((low-firstPort)/2, usual)
}

// claim keeps other clusters, in any process, from choosing a port that is free only because its
// acceptor is not running. The port itself must stay unbound, so it holds a twin for longer than a test takes.
func claim(twinPort int) error {
	twin, err := net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", twinPort))
	if err == nil {
		time.AfterFunc(10*time.Minute, func() { twin.Close() })
	}
	return err
}

func checkFree(address string) error {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	return udp.Close()
}
