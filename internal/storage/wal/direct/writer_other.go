//go:build !linux || !(amd64 || arm64)

package direct

type writer struct{}

func openWriter(string) *writer           { return nil }
func (*writer) write([]byte, int64) error { return errUnsuitable }
func (*writer) close() error              { return nil }
