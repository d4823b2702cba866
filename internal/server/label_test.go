package server

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/storage/wal"
)

// Release 3970b333 opens a directory only if its label has format 5.
func TestTheLabelRisesOnlyWhenARecordNeedsIt(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := config.NewAuthority([]string{"acceptor.example:7400"})
	check(err)
	p, err := authority.Acceptor(0, config.ServerSettings{Dir: "data"})
	check(err)
	fs := vfs.NewCrashableMem()
	check(Format(fs, p))
	d := &directory{fs: fs, path: p.Server.Dir, p: p}
	log, err := wal.Open(fs, d.join(logName), wal.Options{}, func(uint64, []byte) error { return nil })
	check(err)
	defer log.Close()
	s := &storage{log: log, relabel: d.relabel}

	wantAfterPowerCut := func(want protocol.Version) {
		t.Helper()
		survivor := &directory{fs: fs.CrashClone(vfs.CrashCloneCfg{}), path: d.path, p: p}
		if got, err := survivor.labeledFormat(); got != want || err != nil || s.err != nil {
			t.Errorf("the label has format %d, want %d: %v, %v", got, want, err, s.err)
		}
	}
	s.Append(protocol.Founding())
	wantAfterPowerCut(protocol.Version5)
	s.noteVersion([]byte{byte(protocol.Version6)})
	s.Append(protocol.Founding())
	wantAfterPowerCut(protocol.Version6)
}
