package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A Roster names a transaction's participants, in a form that anybody can check against its id.
// Each participant keeps it with its part, so that any one of them can tell an acceptor who the
// others are, and none can lie about that.
//
//	roster  digest of the nonce, payloads and replicas(24) name...
//	name    length(uvarint) byte...
type Roster []byte

// MaxRosterBytes is the size of the longest roster.
const MaxRosterBytes = len(Digest{}) + MaxServices*(1+MaxNameBytes)

// Roster returns the roster of a transaction.
func (m *Submit) Roster() Roster {
	size := len(Digest{})
	for _, op := range m.Ops {
		size += 1 + len(op.Service)
	}
	return appendRoster(make([]byte, 0, size), m.Nonce, m.Ops, m.Replicas)
}

func appendRoster(r []byte, nonce Nonce, ops []Op, replicas []Replica) Roster {
	digest := digestOf(appendContent(make([]byte, 0, 1024), nonce, ops, replicas))
	return appendNames(append(r, digest[:]...), ops)
}

// appendContent appends what a roster has the digest of. It begins with the nonce.
func appendContent(b []byte, nonce Nonce, ops []Op, replicas []Replica) []byte {
	b = append(b, nonce[:]...)
	for _, op := range ops {
		b = append(binary.AppendUvarint(b, uint64(len(op.Payload))), op.Payload...)
	}
	for _, replica := range replicas {
		b = binary.BigEndian.AppendUint64(b, uint64(replica))
	}
	return b
}

func digestOf(content []byte) Digest {
	sum := sha256.Sum256(content)
	return Digest(sum[:])
}

func appendNames(r []byte, ops []Op) []byte {
	for _, op := range ops {
		r = append(binary.AppendUvarint(r, uint64(len(op.Service))), op.Service...)
	}
	return r
}

// ID returns the id that a transaction with this roster has in an epoch.
func (r Roster) ID(epoch Epoch) ID {
	head := ID{Epoch: epoch}.Bytes()
	sum := sha256.Sum256(append(append(make([]byte, 0, 256), head[:len(head)-len(Digest{})]...), r...))
	first, _, _ := nextName(r[min(len(r), len(Digest{})):])
	tag := TagOf(first)
	copy(sum[tagOffset:], tag[:])
	return ID{epoch, Digest(sum[:len(Digest{})])}
}

// Mint computes the ID of a whole transaction. Every coordinator checks it, so all of them agree on
// who the participants are without the paper's registrar.
func Mint(epoch Epoch, nonce Nonce, ops []Op) ID {
	return appendRoster(make([]byte, 0, 256), nonce, ops, nil).ID(epoch)
}

// MintUntil gives a transaction an id that is wanted. It counts up from the transaction's nonce, which must be random.
// A client draws two bits of an id in this way, since every bit is of the hash that acceptors check.
func (m *Submit) MintUntil(epoch Epoch, wanted func(ID) bool) {
	content := appendContent(make([]byte, 0, 1024), m.Nonce, m.Ops, m.Replicas)
	roster := appendNames(make([]byte, len(Digest{}), 256), m.Ops)
	for {
		digest := digestOf(content)
		copy(roster, digest[:])
		if m.ID = Roster(roster).ID(epoch); wanted(m.ID) {
			m.Nonce = Nonce(content)
			return
		}
		binary.BigEndian.PutUint64(content, binary.BigEndian.Uint64(content)+1)
	}
}

// Services returns the participants of a transaction, or nil if this is not its roster. Like
// [CheckOps] it lets no service appear twice.
func (r Roster) Services(id ID) (names []string) {
	if len(r) <= len(Digest{}) || r.ID(id.Epoch) != id {
		return nil
	}
	for rest := r[len(Digest{}):]; len(rest) > 0; {
		name, after, ok := nextName(rest)
		if !ok || len(names) == MaxServices || slices.ContainsFunc(name, unprintable) || slices.Contains(names, string(name)) {
			return nil
		}
		names, rest = append(names, string(name)), after
	}
	return names
}

// unprintable keeps a name that no service could have out of the log, and off an operator's terminal.
func unprintable(b byte) bool { return b <= ' ' || b > '~' }

func nextName(b []byte) (name, rest []byte, ok bool) {
	if len(b) == 0 || int(b[0]) > MaxNameBytes || int(b[0]) >= len(b) {
		return nil, nil, false
	}
	return b[1 : 1+b[0]], b[1+b[0]:], true
}

// A ServiceTag is a short hash of a service's name. An id ends with the tag of its first service, so
// that an acceptor which has nothing but the id can still find one participant to ask. The cluster's
// authority never issues two services with the same tag.
type ServiceTag [4]byte

// TagOf returns a service's tag.
func TagOf[T string | []byte](service T) (tag ServiceTag) {
	sum := ^uint32(0) // crc32.ChecksumIEEE, which would move the name to the heap, and any roster that it is in
	for i := range len(service) {
		sum = crc32.IEEETable[byte(sum)^service[i]] ^ sum>>8
	}
	binary.BigEndian.PutUint32(tag[:], ^sum)
	return tag
}

const tagOffset = len(Digest{}) - len(ServiceTag{})

// FirstService is the tag of the transaction's first service.
func (id ID) FirstService() ServiceTag { return ServiceTag(id.Digest[tagOffset:]) }
