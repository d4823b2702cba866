//go:build unix

package provision

import (
	"io/fs"
	"os"
	"syscall"
)

// giveLike gives a file the owner and the group of another.
func giveLike(path string, other fs.FileInfo) error {
	owner := other.Sys().(*syscall.Stat_t)
	return os.Lchown(path, int(owner.Uid), int(owner.Gid))
}
