package shard

import (
	"encoding/binary"
	"slices"
)

const (
	// PageBytes is about how much one transaction copies. It must fit well within a lease on a slow link.
	PageBytes = 128 << 10
	// PieceBytes is how much of a page one step carries.
	PieceBytes = 32 << 10
	// MaxPageBytes leaves room for the largest row that a store takes.
	MaxPageBytes = 9 << 20
)

// A Page is what one transaction copies. In its bytes, each text has a uvarint length and each list a uvarint count:
//
//	next(text), list of rows, list of claims, four bytes for each of the restores
type Page struct {
	Next         []byte // the cursor for the next page, which is empty after the last
	Rows, Claims []Row
	Restores     Restores // in a move's first page
}

// Restores has the Unix time of each shard's latest restore, by number, or 0 if none is known. It is never changed in place.
type Restores []uint32

// With adds one, unless a later one is there.
func (rs Restores) With(shard int, at uint32) Restores {
	if at == 0 {
		return rs
	}
	rs = slices.Concat(rs, make(Restores, max(shard+1-len(rs), 0)))
	rs[shard] = max(rs[shard], at)
	return rs
}

// Encode returns the page's bytes.
func (p Page) Encode() (b []byte) {
	text := func(t []byte) { b = append(binary.AppendUvarint(b, uint64(len(t))), t...) }
	text(p.Next)
	for _, rows := range [][]Row{p.Rows, p.Claims} {
		b = binary.AppendUvarint(b, uint64(len(rows)))
		for _, row := range rows {
			text(row.Key)
			text(row.Value)
		}
	}
	for _, at := range p.Restores {
		b = binary.BigEndian.AppendUint32(b, at)
	}
	return b
}

// DecodePage is the inverse of [Page.Encode]. It does not copy.
func DecodePage(b []byte) (p Page, err error) {
	count := func() int {
		v, n := binary.Uvarint(b)
		if n <= 0 || v > uint64(len(b)-n) {
			b, err = nil, ErrMalformed
			return 0
		}
		b = b[n:]
		return int(v)
	}
	text := func() (t []byte) {
		n := count()
		t, b = b[:n:n], b[n:]
		return t
	}
	p.Next = text()
	for _, rows := range []*[]Row{&p.Rows, &p.Claims} {
		for n := count(); n > 0 && err == nil; n-- {
			*rows = append(*rows, Row{text(), text()})
		}
	}
	for ; len(b) >= 4 && len(p.Restores) < MaxShards; b = b[4:] {
		p.Restores = append(p.Restores, binary.BigEndian.Uint32(b))
	}
	if len(b) > 0 {
		err = ErrMalformed
	}
	return p, err
}
