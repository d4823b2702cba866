package steps

import "testing"

// A tally compares each receipt with all the others, so a header of megabytes would keep a client busy for minutes.
func TestAReplyWithTooManyReceiptsIsMalformed(t *testing.T) {
	var r Reply
	for range 256 {
		r.Receipts = append(r.Receipts, Receipt{"yard", 1, 1, 1})
	}
	if _, err := DecodeReply(r.Encode()); err != nil {
		t.Errorf("the most that a service sends gave %v", err)
	}
	r.Receipts = append(r.Receipts, r.Receipts[0])
	if _, err := DecodeReply(r.Encode()); err != ErrMalformed {
		t.Errorf("one more gave %v", err)
	}
}
