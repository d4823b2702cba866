package stream_test

import (
	"context"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

// With a key, any kind but "unknown" tells a library that the key is free.
func TestAnUnappliedErrorThatMatchesErrUnknownIsReportedAsUnknown(t *testing.T) {
	for err, want := range map[error]string{context.DeadlineExceeded: string(stream.Unapplied), keelwright.ErrUnknown: string(stream.Unknown)} {
		if got := stream.ErrorOf(&keelwright.UnappliedError{Err: err}).Kind; string(got) != want {
			t.Errorf("after %q the libraries are told %q, want %q", err, got, want)
		}
	}
}
