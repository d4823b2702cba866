//go:build unix

package provision

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestARewrittenFileKeepsItsLinkItsOwnerAndItsMode(t *testing.T) {
	safe, link, owner := filepath.Join(t.TempDir(), "authority.toml"), filepath.Join(t.TempDir(), "authority.toml"), os.Getuid()
	if owner == 0 {
		owner = 4321
	}
	if err := errors.Join(os.WriteFile(safe, []byte("old"), 0o600), os.Chmod(safe, 0o640), os.Chown(safe, owner, -1), os.Symlink(safe, link),
		rewrite(link, func(draft string) error { return os.WriteFile(draft, []byte("new"), 0o600) })); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(safe)
	info, _ := os.Stat(link)
	if uid := info.Sys().(*syscall.Stat_t).Uid; string(text) != "new" || info.Mode() != 0o640 || int(uid) != owner {
		t.Errorf("the linked file has %q, the mode %v and the owner %d", text, info.Mode(), uid)
	}
}

func TestALinkedAuthorityHasOneLock(t *testing.T) {
	safe, linked := Folder(t.TempDir()), Folder(t.TempDir())
	held, err := safe.lock(t.Context())
	if err := errors.Join(err, os.WriteFile(safe.Join("a.toml"), nil, 0o600), os.Symlink(safe.Join("a.toml"), linked.Join("a.toml"))); err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	ended, end := context.WithCancel(t.Context())
	end()
	if err := deliver(ended, linked.Join("a.toml"), 0, nil); !strings.Contains(fmt.Sprint(err), "another command") {
		t.Errorf("a second command got %v", err)
	}
}
