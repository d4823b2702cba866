package libraries

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport/alarm"
)

const (
	trialVariable = "KEELWRIGHT_LIBRARIES_TRIAL"
	messageBytes  = 100
	batchBytes    = 11 * messageBytes // as many as fit in any contender's packet
	serverName    = "server.test"
)

// A trial is what a client or a server is told to do.
type trial struct {
	Contender      string
	Server         string        // its address, or empty for the server itself
	Rate           float64       // requests a second
	RoundTrip      time.Duration // what the relay adds
	WarmUp, Length time.Duration
}

// A result is for the requests after the warm-up. One that is unanswered counts as having taken an hour.
type result struct {
	Requests, Unanswered int
	P50, P99, P999       time.Duration

	cpu            time.Duration // of both ends
	packets, bytes uint64        // both ways, before the loss
}

func TestMain(m *testing.M) {
	text := os.Getenv(trialVariable)
	if text == "" {
		m.Run()
		return
	}
	var t trial
	check(json.Unmarshal([]byte(text), &t))
	c := contenders[slices.IndexFunc(contenders, func(c contender) bool { return c.name == t.Contender })]
	if t.Server == "" {
		report(c.serve())
	} else {
		report(runClient(c, t))
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		report(cpuTime())
	}
}

func report(v any) { check(json.NewEncoder(os.Stdout).Encode(v)) }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runClient times each request from when it was due, so a contender gains nothing by making the sender wait.
// Requests that are due together are handed over together.
func runClient(c contender, t trial) result {
	var due []time.Duration
	for at := time.Duration(0); at < t.WarmUp+t.Length; at += time.Duration(rand.ExpFloat64() / t.Rate * 1e9) {
		due = append(due, at)
	}
	origin := time.Now()
	answered := make([]atomic.Int64, len(due))
	var answers atomic.Int64
	send := c.dial(t, func(replies []byte) {
		for reply := range slices.Chunk(replies, messageBytes) {
			var want [messageBytes]byte
			if !bytes.Equal(reply, appendRequest(want[:0], numberOf(reply))) {
				panic("a reply differs from its request")
			}
			if answered[numberOf(reply)].CompareAndSwap(0, int64(time.Since(origin))) {
				answers.Add(1)
			}
		}
	})

	start := time.Since(origin)
	first, _ := slices.BinarySearch(due, t.WarmUp)
	sleep := newSleeper()
	var batch []byte
	for next := 0; next < len(due); send(batch) {
		for wait := start + due[next] - time.Since(origin); wait > 0; wait = start + due[next] - time.Since(origin) {
			sleep(wait)
		}
		now := time.Since(origin) - start
		for batch = batch[:0]; next < len(due) && due[next] <= now && len(batch) < batchBytes; next++ {
			if batch = appendRequest(batch, next); next == first {
				report(cpuTime())
			}
		}
	}
	report(cpuTime())
	for last := time.Now(); int(answers.Load()) < len(due) && time.Since(last) < 20*time.Second; {
		time.Sleep(10 * time.Millisecond)
	}

	r := result{Requests: len(due) - first}
	var waits []time.Duration
	for i := first; i < len(due); i++ {
		if at := time.Duration(answered[i].Load()); at != 0 {
			waits = append(waits, at-start-due[i])
		} else {
			waits = append(waits, time.Hour)
			r.Unanswered++
		}
	}
	slices.Sort(waits)
	r.P50, r.P99, r.P999 = waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)*999/1000]
	return r
}

func appendRequest(b []byte, number int) []byte {
	for range messageBytes / 4 {
		b = binary.BigEndian.AppendUint32(b, uint32(number))
	}
	return b
}

func numberOf(message []byte) int { return int(binary.BigEndian.Uint32(message)) }

// newSleeper returns a time.Sleep that does not round up to a millisecond when the process is idle.
func newSleeper() func(time.Duration) {
	rang := make(chan struct{}, 1)
	a := must(alarm.New(func() {
		select {
		case rang <- struct{}{}:
		default:
		}
	}))
	return func(d time.Duration) {
		a.Set(d)
		<-rang
	}
}

// mutualTLS gives both ends the same self-signed certificate, which each derives for itself.
func mutualTLS() *tls.Config {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{serverName}, NotAfter: time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC)}
	der := must(x509.CreateCertificate(nil, template, template, key.Public(), key))
	roots := x509.NewCertPool()
	roots.AddCert(must(x509.ParseCertificate(der)))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		RootCAs:      roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		ServerName: serverName, NextProtos: []string{"echo"},
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
