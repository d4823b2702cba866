package libraries

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

var threads = flag.Int("threads", 1, "GOMAXPROCS for the client and for the server; more costs every contender more CPU")

// A contender carries requests to a server, which sends each one back.
type contender struct {
	name string
	// serve returns its address, and serves until the process ends.
	serve func() string
	// dial returns a function that sends requests, given end to end. Replies are reported in the same form.
	dial func(t trial, replied func([]byte)) (send func([]byte))
}

var contenders = []contender{
	{"keelwright", serveKeelwright, dialKeelwright},
	{"quic-streams", serveQUIC(echoStreams), dialQUICStreams},
	{"quic-one-stream", serveQUIC(echoStreams), dialQUICOneStream},
	{"quic-datagrams", serveQUIC(echoDatagrams), resending(1, dialQUICDatagrams)},
	{"kcp", kcpTuning{}.serve, kcpTuning{}.dial},
	{"kcp-twice", kcpTuning{duplicates: 1}.serve, kcpTuning{duplicates: 1}.dial},
	{"kcp-fec", kcpTuning{data: 2, parity: 2}.serve, kcpTuning{data: 2, parity: 2}.dial},
	{"dtls", serveDTLS(1), resending(1, dialDTLS)},
	{"dtls-twice", serveDTLS(2), resending(2, dialDTLS)},
}

// BenchmarkLink sends requests at random moments, through a relay that loses 5% of the packets each way.
// The client and the server are processes of their own, so that their CPU time excludes the relay's.
// The quiet rate is that of one of 400 services at 30,000 bookings a second.
func BenchmarkLink(b *testing.B) {
	for _, rate := range []float64{400, 20_000} {
		for _, roundTrip := range []time.Duration{0, time.Millisecond} {
			for _, c := range contenders {
				b.Run(fmt.Sprintf("rate=%v/added=%v/%s", rate, roundTrip, c.name), func(b *testing.B) {
					var r result
					for b.Loop() {
						r = measure(b, trial{Contender: c.name, Rate: rate, RoundTrip: roundTrip, WarmUp: 500 * time.Millisecond, Length: 4 * time.Second})
					}
					n := float64(r.Requests)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(r.P50.Seconds()*1e3, "p50-ms")
					b.ReportMetric(r.P99.Seconds()*1e3, "p99-ms")
					b.ReportMetric(r.P999.Seconds()*1e3, "p999-ms")
					b.ReportMetric(r.cpu.Seconds()*1e6/(2*n), "cpu-µs/msg")
					b.ReportMetric(float64(r.packets)/(2*n), "packets/msg")
					b.ReportMetric(float64(r.bytes)/(2*n), "bytes/msg")
					b.ReportMetric(float64(r.Unanswered), "unanswered")
				})
			}
		}
	}
}

func TestEveryContenderAnswersEveryRequest(t *testing.T) {
	for _, c := range contenders {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if r := measure(t, trial{Contender: c.name, Rate: 400, Length: 250 * time.Millisecond}); r.Requests == 0 || r.Unanswered > 0 {
				t.Errorf("%d of %d requests had no answer", r.Unanswered, r.Requests)
			}
		})
	}
}

// measure runs one trial. The client reports when its warm-up ends, when it has sent its last request, and then its result.
func measure(t testing.TB, tr trial) (r result) {
	server := startEnd(t, tr)
	var address string
	server.read(&address)
	network := netfault.New(netip.MustParseAddr("127.0.0.1"), uint64(time.Now().UnixNano()))
	network.Set(netfault.Conditions{Loss: 0.05, Delay: tr.RoundTrip / 2}, nil)
	tr.Server = relay(t, network, netip.MustParseAddrPort(address))

	client := startEnd(t, tr)
	var cpu [2]time.Duration
	var packets, bytes [2]uint64
	for i := range 2 {
		client.read(&cpu[i])
		packets[i], bytes[i] = network.Sent()
		cpu[i] += server.cpu()
	}
	client.read(&r)
	r.cpu, r.packets, r.bytes = cpu[1]-cpu[0], packets[1]-packets[0], bytes[1]-bytes[0]
	client.process.Kill()
	server.process.Kill()
	return r
}

// An end is a client's or a server's process.
type end struct {
	t       testing.TB
	process *subprocess.Process
	in      io.Writer
	out     *json.Decoder
}

func startEnd(t testing.TB, tr trial) end {
	cmd := exec.Command(must(os.Executable()))
	cmd.Env, cmd.Stderr = append(cmd.Environ(), trialVariable+"="+string(must(json.Marshal(tr))), fmt.Sprint("GOMAXPROCS=", *threads)), os.Stderr
	e := end{t: t, in: must(cmd.StdinPipe()), out: json.NewDecoder(must(cmd.StdoutPipe()))}
	e.process = must(subprocess.Start(cmd, subprocess.Options{}))
	t.Cleanup(e.process.Kill)
	return e
}

func (e end) read(v any) {
	if err := e.out.Decode(v); err != nil {
		e.t.Fatalf("a process ended early: %v", err)
	}
}

func (e end) cpu() (used time.Duration) {
	must(e.in.Write([]byte{'\n'}))
	e.read(&used)
	return used
}

// relay forwards packets between one client and the server, and returns the address for the client.
// Faults are applied here, and not at the ends, so that each library keeps its own use of a real socket.
func relay(t testing.TB, network *netfault.Network, server netip.AddrPort) string {
	front, back := listenUDP(), listenUDP()
	toClient, toServer := network.Env().Intercept(socket{front}), network.Env().Intercept(socket{back})
	t.Cleanup(func() {
		toClient.Close()
		toServer.Close()
	})
	go func() {
		first := make([]byte, 2048)
		n, client, err := front.ReadFromUDPAddrPort(first)
		if err != nil {
			return
		}
		toServer.WritePackets([]transport.Packet{{Addr: server, Data: first[:n]}})
		go forward(back, toClient, client)
		forward(front, toServer, server)
	}()
	return front.LocalAddr().String()
}

func forward(from *net.UDPConn, w transport.PacketWriter, to netip.AddrPort) {
	buffer, packet := make([]byte, 2048), make([]transport.Packet, 1)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		packet[0] = transport.Packet{Addr: to, Data: buffer[:n]}
		w.WritePackets(packet)
	}
}

type socket struct{ *net.UDPConn }

func (s socket) WritePackets(packets []transport.Packet) {
	for _, p := range packets {
		_, _ = s.WriteToUDPAddrPort(p.Data, p.Addr) // a failure is a loss
	}
}

func listenUDP() *net.UDPConn {
	conn := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	_ = conn.SetReadBuffer(4 << 20) // the system's limit will do
	return conn
}
