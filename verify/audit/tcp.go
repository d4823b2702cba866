//go:build linux

package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	connectionsCut = "connections cut"
	shownOnTCP     = "sessions that status showed on TCP"
)

// tcpScenarios let no UDP pass.
var tcpScenarios = []scenario{
	{"tcp-connections", overTCP(withBookings), connectionsFail},
	{"tcp-and-udp", overTCP(settings{}), udpComesAndGoes},
	{"tcp-minority", overTCP(settings{}), minority},
	{"tcp-majority", overTCP(settings{}), majority},
	{"tcp-chaos", overTCP(settings{}), chaos},
	{"tcp-restarts", overTCP(settings{}), restarts},
	{"tcp-bad-disk-and-blackout", overTCP(settings{}), badDiskAndBlackout},
	{"tcp-steps-chaos", overTCP(withBookings), chaos},
	{"tcp-overload", overTCP(settings{Habits: habits{Unsaved: true}}), overload},
}

func overTCP(s settings) settings {
	s.TCP = true
	return s.seeing(connectionsCut, shownOnTCP)
}

// streams is the part of the proxy that carries packets over TCP.
type streams struct {
	passesTCP bool
	dropsUDP  atomic.Bool
	// Connections that were made before these times have been cut, or pass nothing for good.
	cutBefore, stalledBefore atomic.Int64
	severed                  atomic.Int64
}

// stream carries one connection, which is a byte of greeting and then packets with their lengths. They are lost as over UDP.
// A cut link holds them up, as TCP would. Within 16 seconds the connection is cut in the middle of a packet, which excuses nothing.
func (p *proxy) stream(name string, in net.Conn, from *bufio.Reader, to netip.AddrPort) {
	owner := p.owner(otherEnd(in))
	if owner == nil {
		return
	}
	out, err := net.Dial("tcp", to.String())
	if err != nil {
		return
	}
	made := now()
	end := made + time.Second + rand.N(15*time.Second)
	pass := func(a, b string, r io.Reader, w net.Conn) {
		defer w.Close()
		for buf := make([]byte, 2+1<<16); ; {
			if _, err := io.ReadFull(r, buf[:2]); err != nil {
				return
			}
			frame := buf[:2+int(binary.BigEndian.Uint16(buf))]
			if _, err := io.ReadFull(r, frame[2:]); err != nil {
				return
			}
			// An error in writing shows in the other direction.
			switch p.packets.Add(1); {
			case !p.awaitLink(a, b) || int64(made) < p.stalledBefore.Load():
			case now() > end || int64(made) < p.cutBefore.Load():
				p.severed.Add(1)
				w.Write(frame[:rand.N(len(frame))])
				return
			default:
				w.Write(frame)
			}
		}
	}
	io.CopyN(out, from, 1)
	go pass(name, owner.name, bufio.NewReader(out), in)
	pass(owner.name, name, from, out)
}

// otherEnd names the socket that dialled one of the proxy's connections, as /proc/PID/fd does. To read all of
// /proc/net/tcp takes longer than a dialer waits, so this asks for that one socket. sock_diag(7) has the format.
func otherEnd(conn net.Conn) map[string]bool {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	must(err)
	defer unix.Close(fd)
	from, to := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	request := make([]byte, 72)
	binary.NativeEndian.PutUint32(request, uint32(len(request)))
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	request[16], request[17] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(request[24:], uint16(from.Port))
	binary.BigEndian.PutUint16(request[26:], uint16(to.Port))
	copy(request[28:], from.IP.To4())
	copy(request[44:], to.IP.To4())
	binary.NativeEndian.PutUint64(request[64:], ^uint64(0)) // no cookie
	_, err = unix.Write(fd, request)
	must(err)
	reply := make([]byte, 1024)
	_, err = unix.Read(fd, reply)
	if must(err); binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return nil // it has been closed
	}
	return map[string]bool{fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(reply[84:])): true}
}

// awaitLink returns once a link is not cut, and reports whether the weather spares a packet.
func (p *proxy) awaitLink(from, to string) bool {
	for ; ; time.Sleep(5 * time.Millisecond) {
		p.mu.Lock()
		open, loss := p.cuts.reaches(from, to) || p.closed, p.weather.Loss
		p.mu.Unlock()
		if open {
			return rand.Float64() >= loss
		}
	}
}

// onTCP returns how many sessions status shows on TCP.
func (r *rig) onTCP() (sessions int) {
	r.everyAcceptor(func(v view) bool {
		for _, n := range v.OverTCP {
			sessions += n
		}
		return true
	})
	return sessions
}

func (r *rig) countTCP() {
	r.record.add(event{Kind: reached, Text: connectionsCut, Count: int(r.proxy.severed.Load())})
	r.record.add(event{Kind: reached, Text: shownOnTCP, Count: r.onTCP()})
}

// connectionsFail cuts every connection at once, again and again, which is no outage. Then they all stall, which is one of two seconds.
func connectionsFail(r *rig) {
	r.sleep(5, 6)
	for range 25 {
		r.proxy.cutBefore.Store(int64(now()))
		r.sleep(0.1, 1)
	}
	for range 3 {
		r.proxy.stalledBefore.Store(int64(now()))
		r.awaitNewPath("every connection stalled", 2*time.Second)
		r.sleep(6, 7)
	}
}

// udpComesAndGoes lets UDP pass, which is no outage, and stops it, which is one of four seconds at most.
func udpComesAndGoes(r *rig) {
	for range 3 {
		r.sleep(6, 7)
		sessions, since := r.onTCP(), now()
		r.proxy.dropsUDP.Store(false)
		// Each session knocks once a second, and the weather spoils one knock in ten.
		r.sleep(1.5, 1.5)
		r.record.add(event{Kind: stillOnTCP, Since: since, Count: r.onTCP() - sessions/3})
		r.wait(since + 4*time.Second - now())
		r.record.add(event{Kind: stillOnTCP, Since: since, Count: r.onTCP()})
		r.proxy.dropsUDP.Store(true)
		r.awaitNewPath("UDP stopped", 4*time.Second)
	}
	r.sleep(6, 7)

	// Where no knock is lost, every session has "about a second".
	r.proxy.setLoss(0)
	since := now()
	r.proxy.dropsUDP.Store(false)
	r.sleep(1.5, 1.5)
	r.record.add(event{Kind: stillOnTCP, Since: since, Count: r.onTCP()})
	r.proxy.setLoss(r.Weather.Loss)
	r.proxy.dropsUDP.Store(true)
	r.awaitNewPath("UDP stopped", 4*time.Second)
	r.sleep(6, 7)
}

// awaitNewPath counts everybody as cut off for as long as the guide says, and wants a whole transaction in the half second after that.
func (r *rig) awaitNewPath(why string, outage time.Duration) {
	since := now()
	for _, a := range r.acceptors {
		r.record.add(event{Kind: cut, Node: a, Peer: everyone, Since: since, At: since + outage - 1}) // which is not sure to silence anybody
		r.record.add(event{Kind: mended, Node: a, Peer: everyone, Since: since, At: since + outage})
	}
	r.wait(outage + time.Second/2)
	r.record.add(event{Kind: workDue, Since: since, Text: why})
}
