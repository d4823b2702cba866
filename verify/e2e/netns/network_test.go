package netns

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The test's own namespace is the hub. It holds the client and the participants, and routes
// between the acceptors, each of which is at the far end of a veth pair.

const size = 3

func address(acceptor int) string { return fmt.Sprintf("10.9.%d.2", acceptor) }

// Packets are dropped as they arrive, so that their sender learns nothing from its own kernel.
const rules = `table ip faults {
	set cut { type ipv4_addr; }
	counter arrived {}
	counter lost {}
	chain input {
		type filter hook input priority 0;
		ip saddr @cut drop
		ip daddr @cut drop
		meta l4proto udp counter name arrived numgen random mod 100 < 5 counter name lost drop
	}
}`

func shell(t *testing.T, format string, args ...any) string {
	t.Helper()
	script := fmt.Sprintf(format, args...)
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

// nftEverywhere runs the same nftables commands in the hub and at each acceptor.
func nftEverywhere(t *testing.T, commands string) string {
	t.Helper()
	out := shell(t, "nft '%s'", commands)
	for i := range size {
		out += shell(t, "ip netns exec acceptor-%d nft '%s'", i, commands)
	}
	return out
}

func buildNetwork(t *testing.T) {
	shell(t, "mount -t tmpfs none /run; ip link set lo up")
	check(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	for i := range size {
		shell(t, `ip netns add acceptor-%[1]d
			ip link add to-%[1]d type veth peer name eth0 netns acceptor-%[1]d
			ip address add 10.9.%[1]d.1/24 dev to-%[1]d
			ip link set to-%[1]d up
			ip -n acceptor-%[1]d address add %[2]s/24 dev eth0
			ip -n acceptor-%[1]d link set eth0 up
			ip -n acceptor-%[1]d route add default via 10.9.%[1]d.1`, i, address(i))
	}
	nftEverywhere(t, rules)
}

// cutOff isolates one acceptor, and heals the one before.
func cutOff(t *testing.T, acceptor int) {
	nftEverywhere(t, "flush set ip faults cut")
	nftEverywhere(t, "add element ip faults cut { "+address(acceptor)+" }")
}

// packets sums one of the kernel's counters over all namespaces.
func packets(t *testing.T, counter string) (sum int) {
	for line := range strings.Lines(nftEverywhere(t, "list counter ip faults "+counter)) {
		var n int
		if _, err := fmt.Sscanf(strings.TrimSpace(line), "packets %d", &n); err == nil {
			sum += n
		}
	}
	return sum
}
