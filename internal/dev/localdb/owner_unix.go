//go:build unix

package localdb

import (
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// An owner is the user as whom a server runs. The zero value is the current one.
type owner struct{ credential *syscall.Credential }

// disown gives a directory to nobody if we are root, as whom no server will run, and returns its owner.
func disown(dir string) (owner, error) {
	if os.Geteuid() != 0 {
		return owner{}, nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return owner{}, err
	}
	uid, _ := strconv.Atoi(nobody.Uid) // always decimal on Unix
	gid, _ := strconv.Atoi(nobody.Gid)
	return owner{&syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}}, os.Chown(dir, uid, gid)
}

func (o owner) attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: o.credential}
}
