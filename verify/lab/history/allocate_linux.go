package history

import (
	"os"

	"golang.org/x/sys/unix"
)

const mapPopulate = unix.MAP_POPULATE

func allocate(file *os.File, offset, length int64) error {
	for {
		if err := unix.Fallocate(int(file.Fd()), 0, offset, length); err != unix.EINTR {
			return err
		}
	}
}
