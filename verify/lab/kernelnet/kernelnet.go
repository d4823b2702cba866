// Package kernelnet is the lab's faulty network for TCP, whose packets only the kernel sees.
//
// A Network is a network namespace. Its loopback device has an MTU of 1500 and no segmentation
// offload, or one draw would lose dozens of packets. nftables counts packets and drops them as they
// arrive: a drop on the way out would be reported to the sender, which would not wait to resend.
// It needs Linux, root, and the programs ip, ethtool and nft.
package kernelnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"strings"
	"time"
)

// A Network is a namespace in which each host is a loopback address.
type Network struct {
	calls  chan func()
	closed chan struct{}
	hosts  []netip.Addr
	rules  string // those in force
}

// A Link is one direction between two hosts, and the share of its packets that are lost.
type Link struct {
	From, To netip.Addr
	Loss     float64
}

// New returns a network that loses nothing. If rtoMin is not 0, it replaces the kernel's least
// retransmission timeout for every TCP connection there.
func New(hosts []netip.Addr, rtoMin time.Duration) (*Network, error) {
	n, made := &Network{calls: make(chan func()), closed: make(chan struct{}), hosts: hosts}, make(chan error)
	go func() {
		runtime.LockOSThread() // for good: the thread is in the namespace, and ends with it
		made <- unshare()
		for {
			select {
			case call := <-n.calls:
				call()
			case <-n.closed:
				return
			}
		}
	}()
	err := <-made
	if err == nil {
		err = n.setUp(rtoMin)
	}
	if err != nil {
		n.Close()
		return nil, fmt.Errorf("making a network namespace, which needs root and the packages iproute2, ethtool and nftables: %w", err)
	}
	return n, nil
}

// userOf returns the user whose connections come from a host; see [AsHost].
func userOf(host netip.Addr) uint32 {
	ip := host.As4()
	return 50000 + uint32(ip[2])<<8 + uint32(ip[3])
}

func (n *Network) setUp(rtoMin time.Duration) error {
	routes := "link set lo up mtu 1500\nrule add pref 2 lookup local\nrule del pref 0\n"
	var metrics string // on the routes, since only Linux 6.11 and later have a sysctl for it
	if rtoMin > 0 {
		metrics = fmt.Sprintf(" rto_min %dms", rtoMin.Milliseconds())
		for _, to := range []string{"127.0.0.0/8", "127.0.0.1"} {
			routes += fmt.Sprintf("route replace local %s dev lo src 127.0.0.1 table local%s\n", to, metrics)
		}
	}
	for _, host := range n.hosts {
		routes += fmt.Sprintf("route add local 127.0.0.0/8 dev lo src %v table %d%s\nrule add pref 1 uidrange %[2]d-%[2]d lookup %[2]d\n", host, userOf(host), metrics)
	}
	_, ip := n.run(routes, "ip", "-batch", "-")
	_, ethtool := n.run("", "ethtool", "-K", "lo", "tso", "off", "gso", "off", "gro", "off")
	return errors.Join(ip, ethtool, n.Set(nil))
}

// Set replaces, at one instant, the links that lose packets. The kernel's draws have no seed.
func (n *Network) Set(links []Link) error {
	const million = 1_000_000
	var b strings.Builder
	b.WriteString(`add table ip lab
		add counter ip lab sent
		add chain ip lab arriving { type filter hook prerouting priority 0; }
		flush chain ip lab arriving
	`)
	var within []string
	for _, host := range n.hosts {
		within = append(within, fmt.Sprintf("%v . %[1]v", host))
	}
	match := func(pairs []string, action string) {
		fmt.Fprintf(&b, "add rule ip lab arriving ip saddr . ip daddr { %s } %s\n", strings.Join(pairs, ", "), action)
	}
	match(within, "accept") // what a host says to itself crosses no link
	b.WriteString("add rule ip lab arriving counter name sent\n")

	var losses []int
	pairs := map[int][]string{}
	for _, l := range links {
		if loss := int(l.Loss*million + 0.5); loss > 0 {
			if pairs[loss] == nil {
				losses = append(losses, loss)
			}
			pairs[loss] = append(pairs[loss], fmt.Sprintf("%v . %v", l.From, l.To))
		}
	}
	for _, loss := range losses {
		match(pairs[loss], fmt.Sprintf("numgen random mod %d <= %d drop", million, loss-1))
	}
	if b.String() == n.rules {
		return nil
	}
	n.rules = b.String()
	_, err := n.run(n.rules, "nft", "-f", "-")
	return err
}

// Sent counts the packets between hosts so far, before any loss, and the bytes that TCP carried.
func (n *Network) Sent() (packets, bytes uint64, err error) {
	const headers = 52 // of IP, and of TCP with timestamps
	text, err := n.run("", "nft", "-j", "list", "counter", "ip", "lab", "sent")
	if err != nil {
		return 0, 0, err
	}
	var listing struct {
		Nftables []struct {
			Counter struct{ Packets, Bytes uint64 }
		}
	}
	err = json.Unmarshal(text, &listing)
	for _, entry := range listing.Nftables {
		packets, bytes = packets+entry.Counter.Packets, bytes+entry.Counter.Bytes
	}
	return packets, bytes - min(bytes, headers*packets), err
}

// Do runs f so that the sockets and processes that it makes are in the network. A nil Network is
// the machine's own.
func (n *Network) Do(f func() error) error {
	if n == nil {
		return f()
	}
	done := make(chan error)
	select {
	case n.calls <- func() { done <- f() }:
		return <-done
	case <-n.closed:
		return net.ErrClosed
	}
}

// Close lets the namespace end with the last process in it.
func (n *Network) Close() {
	if n != nil {
		close(n.closed)
	}
}

func (n *Network) run(input, program string, args ...string) (output []byte, err error) {
	cmd := exec.Command(program, args...)
	cmd.Stdin = strings.NewReader(input)
	if err := n.Do(func() (err error) { output, err = cmd.CombinedOutput(); return err }); err != nil {
		return nil, fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return output, nil
}
