package baselines

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/verify/lab/kernelnet"
)

// A Member is one etcd server. Each coordinator has one on its own host, and talks only to that.
type Member struct {
	process *subprocess.Process
	conn    *grpc.ClientConn
	metrics string
	scraper http.Client
}

// etcd's ports follow the coordinator's.
func portAfter(address string, n uint16) netip.AddrPort {
	a := netip.MustParseAddrPort(address)
	return netip.AddrPortFrom(a.Addr(), a.Port()+n)
}

// StartMember runs the etcd that is on the PATH, with its default timeouts and real syncs, and with
// TLS between members. It must be called inside a [kernelnet.Network].
func StartMember(ctx context.Context, p *config.Profile) (m *Member, err error) {
	var members []string
	for _, a := range p.Acceptors {
		members = append(members, fmt.Sprintf("%s=https://%v", pki.AcceptorName(a.ID), portAfter(a.Address, 2)))
	}
	own := p.Acceptors[p.Identity.Acceptor].Address
	clients, peers := portAfter(own, 1).String(), portAfter(own, 2).String()
	awaitFree(clients, peers)
	cmd := exec.Command("etcd", "--name", pki.AcceptorName(p.Identity.Acceptor), "--data-dir", p.Server.Dir+"/etcd",
		"--listen-client-urls", "http://"+clients, "--advertise-client-urls", "http://"+clients,
		"--listen-peer-urls", "https://"+peers, "--initial-advertise-peer-urls", "https://"+peers, "--peer-auto-tls",
		"--initial-cluster", strings.Join(members, ","),
		"--max-txn-ops", fmt.Sprint(maxBatch), "--quota-backend-bytes", fmt.Sprint(int64(8<<30)))
	cmd.Env = []string{} // in particular no GOMAXPROCS: it may use every core
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, kernelnet.AsHost(portAfter(own, 0).Addr())

	dial := kernelnet.DialerFrom(ctx)
	m = &Member{metrics: "http://" + clients + "/metrics", scraper: http.Client{
		Timeout: requestLimit,
		Transport: &http.Transport{DisableCompression: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return dial(ctx, address)
		}},
	}}
	m.conn, err = grpc.NewClient("passthrough:///"+clients, reconnect, grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		return nil, err
	}
	if m.process, err = subprocess.Start(cmd, subprocess.Options{ShareGroup: true}); err != nil {
		return nil, errors.Join(err, m.conn.Close())
	}
	return m, nil
}

// awaitFree gives the server of the last life a moment to finish dying.
func awaitFree(addresses ...string) {
	deadline := time.Now().Add(2 * time.Second)
	for _, address := range addresses {
		for ; time.Now().Before(deadline); time.Sleep(retryPause) {
			if listener, err := net.Listen("tcp", address); err == nil {
				_ = listener.Close()
				break
			}
		}
	}
}

// Wait returns why the server ended.
func (m *Member) Wait() error { return fmt.Errorf("etcd ended: %v", m.process.State()) }

// Close kills the server.
func (m *Member) Close() error {
	m.process.Kill()
	return m.conn.Close()
}

// Usage returns the server's CPU time so far, and its resident memory.
func (m *Member) Usage() (cpu time.Duration, residentBytes int64, err error) {
	proc, err := procfs.NewProc(m.process.PID())
	if err != nil {
		return 0, 0, err
	}
	stat, err := proc.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second)), int64(stat.ResidentMemory()), err
}

// Syncs asks the server how often it has synced. Answering costs it a few milliseconds.
func (m *Member) Syncs() (total uint64, err error) {
	reply, err := m.scraper.Get(m.metrics)
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	lines := bufio.NewScanner(reply.Body)
	for lines.Scan() {
		name, value, _ := strings.Cut(lines.Text(), " ")
		if each := syncsPer[name]; each > 0 {
			var count float64
			if _, err := fmt.Sscan(value, &count); err != nil {
				return 0, err
			}
			total += each * uint64(count)
		}
	}
	return total, lines.Err()
}

var syncsPer = map[string]uint64{
	"etcd_disk_wal_fsync_duration_seconds_count":      1,
	"etcd_disk_backend_commit_duration_seconds_count": 2, // its pages, and then its root
}
