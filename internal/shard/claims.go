// Safety: a mistake in this file can give a wrong answer.

package shard

import (
	"encoding/binary"
	"math"
	"time"
)

// A Claim is one that a store keeps.
type Claim struct {
	Row
	Left time.Duration // it must be kept for at least so long yet
}

// The times that a page's claims have left go in one more claim, its last, with a uvarint of seconds for each. So 0.2.0 can
// still read the page, and only keeps that claim until it expires. The key is as long as a claim's, and no hash will be it.
const timesKey = "\xff\xffhow long the claims have left."

// PackClaims returns the rows for [Page.Claims].
func PackClaims(claims []Claim) (rows []Row) {
	if len(claims) == 0 {
		return nil
	}
	times := []byte{0} // so that it is never taken for a key's claim
	for _, c := range claims {
		rows = append(rows, c.Row)
		times = binary.AppendUvarint(times, uint64(max(c.Left, 0)/time.Second)+1)
	}
	return append(rows, Row{[]byte(timesKey), times})
}

// UnpackClaims is the inverse of [PackClaims], but for rounding up. In a page of 0.2.0, no claim has any time left.
func UnpackClaims(rows []Row) ([]Claim, error) {
	claims := make([]Claim, len(rows))
	for i, row := range rows {
		claims[i].Row = row
	}
	last := len(rows) - 1
	if last < 0 || string(rows[last].Key) != timesKey {
		return claims, nil
	}
	times := rows[last].Value[min(1, len(rows[last].Value)):]
	for i := range last {
		seconds, n := binary.Uvarint(times)
		if n <= 0 {
			return nil, ErrMalformed
		}
		claims[i].Left, times = time.Duration(min(seconds, uint64(math.MaxInt64/time.Second)))*time.Second, times[n:]
	}
	return claims[:last], nil
}
