package protocol

import "math/bits"

// Members is a set of the members of a group.
type Members uint16

// MaxMembers is the size of the largest group.
const MaxMembers = 15

// Has reports whether a member is in the set.
func (s Members) Has(m Member) bool { return s&(1<<m) != 0 }

// Add puts a member in the set.
func (s *Members) Add(m Member) { *s |= 1 << m }

// Count is the size of the set.
func (s Members) Count() int { return bits.OnesCount16(uint16(s)) }
