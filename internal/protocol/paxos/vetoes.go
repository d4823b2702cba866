package paxos

import (
	"encoding/binary"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Nearly every abort is a service's "no", accepted in ballot 0 and never heard of again. As a
// [protocol.Contest] each would be several objects, which the garbage collector would visit until the
// epoch closes. So its votes are packed into bytes, and it gets a Contest only if more happens to it.
//
//	votes  cause:1 service:text reason:text aborted:uvarint count:uvarint text...
//	text   length:uvarint bytes

// maxPackedBytes keeps positions within an entry's 32 bits.
const maxPackedBytes = 1 << 30

// packVeto records the votes of an abort in ballot 0, if nothing else is known of the transaction.
func (in *Instances) packVeto(en *entry, votes protocol.Votes) (packed bool) {
	if *en != (entry{digest: en.digest}) || len(in.vetoes) > maxPackedBytes {
		return false
	}
	en.vetoed, en.from = true, uint32(len(in.vetoes))
	b := append(in.vetoes, byte(votes.Why.Cause))
	b = appendText(appendText(b, votes.Why.Service), votes.Why.Reason)
	b = binary.AppendUvarint(binary.AppendUvarint(b, votes.Aborted), uint64(len(votes.Services)))
	for _, name := range votes.Services {
		b = appendText(b, name)
	}
	in.vetoes = b
	return true
}

// vetoWhy returns the reason in an entry's packed votes.
func (in *Instances) vetoWhy(en entry) protocol.Why {
	r := vetoReader(in.vetoes[en.from:])
	return r.why()
}

// unpackVeto returns the Contest that an entry's packed votes stand for.
func (in *Instances) unpackVeto(en entry) *protocol.Contest {
	r := vetoReader(in.vetoes[en.from:])
	votes := protocol.Votes{Why: r.why(), Aborted: r.number()}
	for range r.number() {
		votes.Services = append(votes.Services, r.text())
	}
	c := &protocol.Contest{Accepted: &protocol.Proposal{Votes: votes}}
	if en.outcome == protocol.Aborted {
		c.Why = votes.Why
	}
	return c
}

func appendText(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// A vetoReader reads only what packVeto wrote, so it checks nothing.
type vetoReader []byte

func (r *vetoReader) why() protocol.Why {
	cause := protocol.Cause((*r)[0])
	*r = (*r)[1:]
	return protocol.Why{Cause: cause, Service: r.text(), Reason: r.text()}
}

func (r *vetoReader) number() uint64 {
	v, n := binary.Uvarint(*r)
	*r = (*r)[n:]
	return v
}

func (r *vetoReader) text() string {
	n := r.number()
	s := string((*r)[:n])
	*r = (*r)[n:]
	return s
}
