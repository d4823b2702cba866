package server_test

import (
	"encoding/asn1"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/storage/archive"
	"github.com/keelwright/keelwright/internal/storage/wal"
)

// What a later release wrote must not pass for damage, which the server would set aside.
func TestAnUnknownFormatStopsTheServer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		write func(dir string) error
		want  string
	}{
		"label": {func(dir string) error { return relabel(dir, 99) }, "format 99"},
		"log record": {func(dir string) error {
			log := must(wal.Open(vfs.Default, filepath.Join(dir, "log"), wal.Options{}, func(uint64, []byte) error { return nil }))
			log.Append([]byte{byte(protocol.LatestVersion) + 1})
			_, err := log.Sync()
			return errors.Join(err, log.Close())
		}, "unknown format version"},
		"trust list": {func(dir string) error {
			return os.WriteFile(filepath.Join(dir, "trust"), must(asn1.Marshal(struct{ Version int }{2})), 0o600)
		}, "the trust list has version 2"},
		"archive": {func(dir string) error {
			lists := must(archive.Open(vfs.Default, filepath.Join(dir, "archive")))
			return errors.Join(lists.Put(0, 0, []byte{byte(protocol.LatestVersion) + 1}), lists.Flush(), lists.Close())
		}, "unknown format version"},
	} {
		g := found(t)
		p := g.members[0].profile
		check(c.write(p.Server.Dir))
		wantError(t, name, server.Run(g.within(patience), p, server.Options{}), c.want)
	}
}

func relabel(dir string, format int) error {
	line, _, _ := strings.Cut(string(must(os.ReadFile(filepath.Join(dir, "label")))), "\n")
	line = regexp.MustCompile(`format \d+`).ReplaceAllString(line, fmt.Sprint("format ", format))
	return os.WriteFile(filepath.Join(dir, "label"), fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE([]byte(line))), 0o600)
}

// To open the archive or the log is to write to it, so only the label can keep an earlier build's data as it is.
func TestADirectoryWithShorterIDsIsRefusedAndLeftAsItIs(t *testing.T) {
	t.Parallel()
	g := found(t)
	p := g.members[0].profile
	lists := must(archive.Open(vfs.Default, filepath.Join(p.Server.Dir, "archive")))
	check(errors.Join(lists.Put(0, 0, []byte{4}), lists.Flush(), lists.Close(), relabel(p.Server.Dir, 2)))
	read := func() map[string]string {
		files := map[string]string{}
		check(filepath.WalkDir(p.Server.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				files[path] = string(must(os.ReadFile(path)))
			}
			return err
		}))
		return files
	}
	before := read()
	wantError(t, "serving", server.Run(g.within(patience), p, server.Options{}), "run the release that wrote it")
	if !maps.Equal(before, read()) {
		t.Error("the data that was refused has changed")
	}
}
