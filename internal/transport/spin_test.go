package transport_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
)

// The thread that a packet wakes is the one that was in Go's poller. While it runs, an otherwise idle
// process polls nothing until one of its Go timers is due. So this needs a process that has none.
func TestTheAlarmRingsWhileABorrowedGoroutineSpins(t *testing.T) { relieveASpinner(t, false) }

// A turn that is to be brief sets no alarm at all.
func TestABorrowerThatWasToBeBriefIsRelieved(t *testing.T) { relieveASpinner(t, true) }

func relieveASpinner(t *testing.T, brief bool) {
	const variable, rounds = "KEELWRIGHT_TEST_SPIN", 3
	if os.Getenv(variable) != "" {
		spinOnEachPacket(t, rounds, brief)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"=1", "GORACE=atexit_sleep_ms=0")
	out, err := child.StdoutPipe()
	check(t, err)
	check(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	lines := make(chan string, rounds+1)
	go func() {
		for range rounds + 1 {
			var line string
			_, _ = fmt.Fscanln(out, &line)
			lines <- line
		}
	}()
	address := receive(t, "the process to listen", lines)
	for range rounds {
		time.Sleep(50 * time.Millisecond) // for it to fall idle
		conn, err := net.Dial("udp", address)
		check(t, err)
		_, err = conn.Write([]byte("wake up"))
		check(t, err)
		check(t, conn.Close())
		if line := receive(t, "a turn while the borrowed goroutine spins", lines); !strings.HasPrefix(line, "relieved") {
			t.Fatalf("the process said %q", line)
		}
	}
}

func spinOnEachPacket(t *testing.T, rounds int, brief bool) {
	runtime.GOMAXPROCS(2)
	var loop atomic.Pointer[transport.Loop]
	var spinning atomic.Bool
	var due time.Duration
	done := make(chan struct{})
	step := func(now time.Duration) time.Duration {
		l := loop.Load()
		switch {
		case l == nil:
			return transport.Never
		case spinning.Load() && now < due:
		case spinning.Swap(false):
			return transport.Never
		case l.Borrow(func() {
			for spinning.Load() {
			}
			l.Turn(func(time.Duration) {})
			done <- struct{}{}
		}):
			spinning.Store(true)
			if due = now + 2*time.Millisecond; brief {
				l.Briefly()
			}
		default:
			return transport.Never
		}
		l.Occupied()
		return due
	}
	l, err := transport.Listen(t.Context(), "127.0.0.1:0", transport.NewEndpoint(transport.Config{TLS: newAuthority(t).config(t, listenerName)}, new(process)), step)
	check(t, err)
	loop.Store(l)
	fmt.Println(l.Addr())
	for range rounds {
		<-done
		fmt.Println("relieved")
	}
	check(t, l.Close())
}
