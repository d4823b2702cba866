package netns

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localcluster"

	"github.com/keelwright/keelwright/internal/dev/notrun"
)

// binaryVariable names the keelwright command, and tells the test that it is inside its namespaces.
const binaryVariable = "NETNS_KEELWRIGHT"

func TestKernelLossAndCuts(t *testing.T) {
	if binary := os.Getenv(binaryVariable); binary != "" {
		bookThroughLossAndCuts(t, binary)
		return
	}
	probe := "mount -t tmpfs none /run && ip netns add probe && ip link add near type veth peer name far && nft add table inet probe"
	if out, err := isolated("sh", "-c", probe).CombinedOutput(); err != nil {
		notRun(t, fmt.Sprintf("it needs Linux, iproute2, nftables, and root or user namespaces (%v) %s", err, out))
	}
	cmd := isolated(must(os.Executable()), "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=3m")
	cmd.Env = append(cmd.Env, binaryVariable+"="+must(localcluster.Build(t.TempDir())))
	out, err := cmd.CombinedOutput()
	if t.Logf("inside the namespaces:\n%s", out); err != nil {
		t.Fatal(err)
	}
}

// isolated returns a command that is root over a network and mounts of its own. It has its own
// process ids too, so that nothing that it starts can outlive it.
func isolated(args ...string) *exec.Cmd {
	flags := []string{"--net", "--mount", "--pid", "--kill-child", "--mount-proc"}
	if os.Getuid() != 0 {
		flags = append(flags, "--map-root-user")
	}
	cmd := exec.Command("unshare", append(flags, args...)...)
	cmd.Env = append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	return cmd
}

// notRun fails the test in CI. Elsewhere it skips it, and says so where go test cannot hide it:
// in the file that scripts/test prints last, or else on the terminal.
func notRun(t *testing.T, why string) {
	if os.Getenv("CI") == "true" {
		t.Fatal(why)
	}
	if notrun.Tell(t, why) {
		t.Skip(why)
	}
	t.Fatalf("%s\nThere is no terminal to warn on. Use scripts/test, or -skip %s.", why, t.Name())
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
