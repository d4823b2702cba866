//go:build !linux || !(amd64 || arm64)

package direct

import (
	"time"

	"github.com/keelwright/keelwright/internal/spare"
)

type writer struct{}

func openWriter(string) *writer                          { return nil }
func (*writer) write([]byte, int64, time.Duration) error { return errUnsuitable }
func (*writer) close() error                             { return nil }
func (*writer) ListHot(*spare.HotSet)                    {}
