package steps

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
)

// The formats, in which text is a uvarint length and that many bytes, a list is a uvarint count and
// that many items, and fixed-width numbers are big-endian:
//
//	request      kind(1) flags(1) name(16) priority(8) after(8) data...
//	receipt      service(text) replica(8) opening(8) call(uvarint)
//	reply        flags(1) list of receipts [cause(1) service(text) reason(text)] value...
//	instruction  flags(1) [name(16) opening(8) calls(uvarint)] [key(text) record(text)] payload...
//	record       whole(1) list of services(text), list of name(text) value(text)
//
// A request or an instruction that has a slot begins with a zero byte and slot(2), which a release without shards refuses.
// An empty key is followed by the copy of another service's, which 3970b333 passes over.
// Records are kept in stores, so their format must stay readable.
const (
	flagFailed = 1 << iota
	flagFatal
	flagConflict
	flagFound
	flagWhole
	flagOpening
	flagKey
	flagFirst

	flagNoResult = flagFailed // which no instruction has
	flagLasting  = flagFatal  // likewise. An earlier release passes over it
	flagSharded  = flagWhole  // which no reply has
	flagDeclines = flagKey    // likewise. An earlier release takes them for the value, which it ignores in a joined call
)

// ErrMalformed means that bytes are not what they should be the encoding of.
var ErrMalformed = errors.New("the message is malformed, or comes from a release with another format")

func flag(bit byte, set bool) byte {
	if set {
		return bit
	}
	return 0
}

func appendText[T string | []byte](b []byte, text T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func appendSlot(b []byte, slot shard.Slot) []byte {
	if slot == shard.None {
		return b
	}
	return binary.BigEndian.AppendUint16(append(b, 0), uint16(slot))
}

func (d *decoder) slot() shard.Slot {
	if len(d.rest) == 0 || d.rest[0] != 0 {
		return shard.None
	}
	slot := shard.Slot(binary.BigEndian.Uint16(d.fixed(3)[1:]))
	d.require(slot != shard.None)
	return slot
}

// Encode returns the request's bytes.
func (r Request) Encode() []byte {
	b := append(append(appendSlot(make([]byte, 0, 37+len(r.Data)), r.Slot), byte(r.Kind), flag(flagFirst, r.First)), r.Name[:]...)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, r.Priority), uint64(r.After))
	return append(b, r.Data...)
}

// DecodeRequest is the inverse of [Request.Encode]. Like the other decoders, it does not copy.
func DecodeRequest(b []byte) (Request, error) {
	d := decoder{rest: b}
	r := Request{Slot: d.slot(), Kind: Kind(d.byte()), First: d.byte()&flagFirst != 0, Name: Name(d.fixed(16)), Priority: d.uint64(), After: Opening(d.uint64())}
	d.require(r.Kind >= Step && r.Kind <= FindCopy || r.Kind == Operate)
	d.require(r.Kind != Await && r.Kind != Fetch || len(d.rest) == len(protocol.ID{}.Bytes()))
	r.Data = d.rest
	return r, d.err
}

// Encode returns the reply's bytes.
func (r Reply) Encode() []byte {
	b := make([]byte, 1, 8+32*len(r.Receipts)+len(r.Value))
	b[0] = flag(flagFailed, r.Failure != nil) | flag(flagFatal, r.Fatal) | flag(flagConflict, r.Conflict) | flag(flagFound, r.Found) | flag(flagSharded, r.Sharded) |
		flag(flagDeclines, len(r.Declines) > 0)
	b = binary.AppendUvarint(b, uint64(len(r.Receipts)))
	for _, x := range r.Receipts {
		b = binary.BigEndian.AppendUint64(appendText(b, x.Service), uint64(x.Replica))
		b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, uint64(x.Opening)), uint64(x.Call))
	}
	if why := r.Failure; why != nil {
		b = appendText(appendText(append(b, byte(why.Cause.General())), why.Service), why.Reason[:min(len(why.Reason), protocol.MaxReasonBytes)])
	}
	for _, why := range r.Declines { // without their reasons, which could overfill a header
		b = appendText(b, why.Service)
	}
	return append(b, r.Value...)
}

// HasFailure reports whether an encoded reply has a failure.
func HasFailure(reply []byte) bool { return len(reply) > 0 && reply[0]&flagFailed != 0 }

// DecodeReply is the inverse of [Reply.Encode].
func DecodeReply(b []byte) (Reply, error) {
	d := decoder{rest: b}
	flags := d.byte()
	r := Reply{Fatal: flags&flagFatal != 0, Conflict: flags&flagConflict != 0, Found: flags&flagFound != 0, Sharded: flags&flagSharded != 0}
	n := d.count()
	for d.require(n <= MaxReceipts); n > 0 && d.err == nil; n-- {
		x := Receipt{string(d.text()), protocol.Replica(d.uint64()), Opening(d.uint64()), d.count()}
		d.require(x.Opening != 0 && x.Call != 0 && len(x.Service) <= protocol.MaxNameBytes)
		r.Receipts = append(r.Receipts, x)
	}
	if flags&flagFailed != 0 {
		r.Failure = &protocol.Why{Cause: protocol.Cause(d.byte()), Service: string(d.text()), Reason: string(d.text())}
		d.require(r.Failure.Cause <= protocol.Invalid)
	}
	d.require(r.Failure != nil || !r.Fatal)
	for flags&flagDeclines != 0 && len(d.rest) > 0 && d.err == nil {
		why := &protocol.Why{Cause: protocol.Declined, Service: string(d.text()), Reason: declinedFurtherOn}
		d.require(len(r.Declines) < MaxReceipts && len(why.Service) <= protocol.MaxNameBytes)
		r.Declines = append(r.Declines, why)
	}
	r.Value = d.rest
	return r, d.err
}

// Encode returns the instruction's bytes.
func (in Instruction) Encode() []byte { return in.appendTo(make([]byte, 0, in.room())) }

// room is about how many bytes the instruction takes.
func (in *Instruction) room() int {
	return 35 + len(in.Key) + len(in.Record) + len(in.KeyCopy) + len(in.Payload)
}

func (in *Instruction) appendTo(b []byte) []byte {
	b = appendSlot(b, in.Slot)
	b = append(b, flag(flagWhole, in.Whole)|flag(flagOpening, in.Opening != 0)|flag(flagKey, in.Key != "" || in.KeyCopy != nil)|flag(flagNoResult, in.NoResult)|flag(flagLasting, in.Lasting))
	if in.Opening != 0 {
		b = binary.AppendUvarint(binary.BigEndian.AppendUint64(append(b, in.Name[:]...), uint64(in.Opening)), uint64(in.Calls))
	}
	if in.Key != "" {
		b = appendText(appendText(b, in.Key), in.Record)
	} else if in.KeyCopy != nil {
		b = appendText(appendText(b, ""), in.KeyCopy)
	}
	return append(b, in.Payload...)
}

// DecodeInstruction is the inverse of [Instruction.Encode].
func DecodeInstruction(b []byte) (Instruction, error) {
	d := decoder{rest: b}
	slot, flags := d.slot(), d.byte()
	in := Instruction{Whole: flags&flagWhole != 0, Slot: slot, NoResult: flags&flagNoResult != 0, Lasting: flags&flagLasting != 0}
	if flags&flagOpening != 0 {
		in.Name, in.Opening, in.Calls = Name(d.fixed(16)), Opening(d.uint64()), d.count()
	}
	if flags&flagKey != 0 {
		if in.Key = string(d.text()); in.Key != "" {
			in.Record = d.text()
		} else {
			in.KeyCopy = d.text()
		}
	}
	d.require(in.Opening != 0 || in.Whole && in.Key == "")
	in.Payload = d.rest
	return in, d.err
}

// KeyIn returns the idempotency key in an instruction's bytes, or nil. It allocates nothing for a
// well-formed instruction, since an acceptor calls it for each part of a transaction.
func KeyIn(instruction []byte) []byte {
	d := decoder{rest: instruction}
	return d.key()
}

// KeyAndRequestIn is [KeyIn], and also returns the [Record.Request] that goes with a key.
func KeyAndRequestIn(instruction []byte) (key, request []byte) {
	d := decoder{rest: instruction}
	if key = d.key(); len(key) == 0 {
		return nil, nil
	}
	d = decoder{rest: d.text()}
	whole := d.byte() > 0
	for n := d.count(); n > 0 && d.err == nil; n-- {
		d.text()
	}
	for n := d.count(); n > 0 && d.err == nil; n-- {
		if name, value := d.text(), d.text(); (whole || string(name) == requestName) && len(value) <= sha256.Size {
			return key, value
		}
	}
	return key, nil
}

func (d *decoder) key() []byte {
	if d.slot(); len(d.rest) == 0 || d.rest[0]&flagKey == 0 {
		return nil
	}
	if d.byte()&flagOpening != 0 {
		d.fixed(len(Name{}))
		d.uint64()
		d.count()
	}
	return d.text()
}

// requestName is the value that has a Run's fingerprint. A client of 3970b333 takes it for one more result.
const requestName = "\x00fingerprint"

// Encode returns the record's bytes.
func (r Record) Encode() []byte {
	b := binary.AppendUvarint([]byte{byte(r.Whole)}, uint64(len(r.Services)))
	for _, service := range r.Services {
		b = appendText(b, service)
	}
	if r.Request != nil && r.Whole == 0 {
		r.Values = maps.Collect(maps.All(r.Values))
		r.Values[requestName] = r.Request
	} else if r.Request != nil {
		// It goes as a value of the first service, and then an empty one. So a client that does not know of it reads no more than that service's result.
		return appendText(appendText(appendText(appendText(append(b, 2), r.Services[0]), r.Request), r.Services[0]), "")
	}
	b = binary.AppendUvarint(b, uint64(len(r.Values)))
	for _, name := range slices.Sorted(maps.Keys(r.Values)) {
		b = appendText(appendText(b, name), r.Values[name])
	}
	return b
}

// DecodeKept reads what a service keeps under a key: the transaction's id, and then its record.
func DecodeKept(b []byte) (protocol.ID, Record, error) {
	d := decoder{rest: b}
	id := protocol.IDFromBytes([protocol.IDBytes]byte(d.fixed(protocol.IDBytes)))
	r := Record{Whole: int(d.byte()), Values: map[string][]byte{}}
	for n := d.count(); n > 0 && d.err == nil; n-- {
		service := string(d.text())
		d.require(len(service) <= protocol.MaxNameBytes)
		r.Services = append(r.Services, service)
	}
	for n := d.count(); n > 0 && d.err == nil; n-- {
		if name, value := string(d.text()), d.text(); r.Whole > 0 && len(r.Services) > 0 && name == r.Services[0] && n == 2 || name == requestName {
			r.Request = value
		} else if r.Request == nil || r.Whole == 0 {
			r.Values[name] = value
		}
	}
	d.require(len(d.rest) == 0)
	return id, r, d.err
}

// A decoder returns zeros once it has met bad bytes.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) require(ok bool) {
	if !ok {
		d.rest, d.err = nil, ErrMalformed
	}
}

func (d *decoder) fixed(n int) []byte {
	if d.require(n <= len(d.rest)); d.err != nil {
		return make([]byte, n)
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) byte() byte     { return d.fixed(1)[0] }
func (d *decoder) uint64() uint64 { return binary.BigEndian.Uint64(d.fixed(8)) }

func (d *decoder) count() uint32 {
	v, n := binary.Uvarint(d.rest)
	if d.require(n > 0 && v < 1<<31); d.err != nil {
		return 0
	}
	d.rest = d.rest[n:]
	return uint32(v)
}

func (d *decoder) text() []byte {
	n := int(d.count())
	if d.require(n <= len(d.rest)); d.err != nil {
		return nil
	}
	return d.fixed(n)
}
