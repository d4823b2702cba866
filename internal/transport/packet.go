package transport

import (
	"encoding/binary"
	"net/netip"
)

// Every packet begins with the same header. Fixed integers are big-endian.
//
//	version:1 kind:1 session:8 body
//
//	kind    sender    body
//	knock   dialer    rank:1 zeros:15   as long as its answer
//	cookie  listener  cookie:16
//	hello   dialer  \
//	reply   listener > cookie:16 index:1 count:1 a piece of a handshake flight
//	finish  dialer  /
//	data    either    counter:6 frame tag:16     see seal.go and frame.go
//	reset   either    nothing           "I know no such session"
//	wait    listener  cookie:16 millis:2   "I have no room; say hello again after so long"
const (
	version    = 2
	headerSize = 10
)

type kind uint8

const (
	kindKnock kind = iota + 1
	kindCookie
	kindHello
	kindReply
	kindFinish
	kindData
	kindReset
	kindWait
)

// A sessionID is drawn at random by the dialer. Its low bit names the end that
// a packet is for, so an Endpoint can dial itself, and a packet reflected to
// its sender belongs to no session.
type sessionID uint64

func (id sessionID) dialer() bool        { return id&1 == 1 }
func (id sessionID) otherEnd() sessionID { return id ^ 1 }

func appendHeader(b []byte, k kind, to sessionID) []byte {
	return binary.BigEndian.AppendUint64(append(b, version, byte(k)), uint64(to))
}

func parseHeader(packet []byte) (k kind, id sessionID, body []byte, ok bool) {
	if len(packet) < headerSize || len(packet) > MaxPacket || packet[0] != version {
		return 0, 0, nil, false
	}
	return kind(packet[1]), sessionID(binary.BigEndian.Uint64(packet[2:])), packet[headerSize:], true
}

// A packetBatch holds copies of packets, in memory that it reuses.
type packetBatch struct {
	packets []Packet
	memory  []byte
}

func (b *packetBatch) add(to netip.AddrPort, packet []byte) {
	b.memory = append(b.memory, packet...)
	b.packets = append(b.packets, Packet{to, b.memory[len(b.memory)-len(packet):]})
}

func (b *packetBatch) reset() { b.packets, b.memory = b.packets[:0], b.memory[:0] }
