package config

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// resolveCached has openat2 fail unless it can follow the whole path in memory. It came with Linux 5.12.
const resolveCached = 0x20

// stampOf reports false if the kernel cannot answer from memory. Its calls are raw, since they cannot block, and to tell
// Go's scheduler of them would wake its monitor thread.
func stampOf(path string) (_ stamp, ok bool) {
	name, err := unix.BytePtrFromString(path)
	if err != nil {
		return stamp{}, false
	}
	here, how := unix.AT_FDCWD, unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolveCached}
	fd, _, errno := unix.RawSyscall6(unix.SYS_OPENAT2, uintptr(here), uintptr(unsafe.Pointer(name)), uintptr(unsafe.Pointer(&how)), unsafe.Sizeof(how), 0, 0)
	if errno != 0 {
		return stamp{}, false
	}
	const wanted = unix.STATX_INO | unix.STATX_SIZE | unix.STATX_CTIME
	var noName byte
	var s unix.Statx_t
	_, _, errno = unix.RawSyscall6(unix.SYS_STATX, fd, uintptr(unsafe.Pointer(&noName)), unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, wanted, uintptr(unsafe.Pointer(&s)), 0)
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0) // nothing was written
	changed := s.Ctime.Sec*1e9 + int64(s.Ctime.Nsec)
	return stamp{unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino, s.Size, changed}, errno == 0 && s.Mask&wanted == wanted
}

// isLocal reports whether this kernel sees every write to a file. On a network's or a FUSE file system, its stamp may be stale.
func isLocal(path string) bool {
	var fs unix.Statfs_t
	if unix.Statfs(path, &fs) != nil {
		return false
	}
	switch uint32(fs.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return true
	}
	return false
}
