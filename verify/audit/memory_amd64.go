//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	raw "unsafe" // the record has a kind of that name

	"golang.org/x/sys/unix"
)

// An image is what a hypervisor would keep of a stopped process, but for its disk. Only that same process can be put back to it.
type image struct {
	pid     int
	threads map[int]*thread
	memory  map[int64][]byte // by address
	files   map[int]openFile
}

type thread struct {
	registers unix.PtraceRegs
	vectors   []byte
	blocked   uint64 // signals
}

type openFile struct {
	inode  uint64
	offset int64 // or -1, if it has none
}

func takeImage(pid int) (*image, error) {
	im := &image{pid: pid, threads: map[int]*thread{}, memory: map[int64][]byte{}, files: map[int]openFile{}}
	err := im.eachThread(func(tid int) error {
		t := &thread{vectors: make([]byte, 16<<10)}
		im.threads[tid] = t
		return errors.Join(unix.PtraceGetRegs(tid, &t.registers), t.moveVectors(unix.PTRACE_GETREGSET, tid), t.moveSignals(unix.PTRACE_GETSIGMASK, tid))
	})
	maps, err2 := os.ReadFile(im.path("maps"))
	mem, err3 := os.Open(im.path("mem"))
	if err := errors.Join(err, err2, err3); err != nil {
		return nil, err
	}
	defer mem.Close()
	for line := range strings.Lines(string(maps)) {
		var from, to int64
		var mode string
		if fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); mode == "rw-p" {
			im.memory[from] = make([]byte, to-from)
			if _, err := mem.ReadAt(im.memory[from], from); err != nil {
				return nil, err
			}
		}
	}
	for _, n := range im.numbers("fd") {
		if im.files[n], err = im.seek(n, -1); err != nil {
			return nil, err
		}
	}
	return im, nil
}

// restore fails if the process has since closed a file or ended a thread. It is then fit only to be killed.
func (im *image) restore() error {
	for n, was := range im.files {
		if is, err := im.seek(n, was.offset); err != nil || is != was {
			return errors.Join(fmt.Errorf("file %d has been closed", n), err)
		}
	}
	mem, err := os.OpenFile(im.path("mem"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer mem.Close()
	for address, data := range im.memory {
		if _, err := mem.WriteAt(data, address); err != nil {
			return err
		}
	}
	const restartBlock, syscallLength = 516, 2 // the kernel's ERESTART_RESTARTBLOCK, whose block is no longer that call's
	negative := func(n int64) uint64 { return uint64(-n) }
	var ending thread // for those that have begun since
	for _, t := range im.threads {
		if t.registers.Orig_rax == unix.SYS_FUTEX {
			ending = *t
		}
		if t.registers.Orig_rax != negative(1) && t.registers.Rax == negative(restartBlock) {
			t.registers.Rax, t.registers.Orig_rax = negative(int64(unix.EINTR)), negative(1)
		}
	}
	ending.registers.Rip -= syscallLength
	ending.registers.Rax, ending.registers.Orig_rax, ending.registers.Rdi, ending.blocked = unix.SYS_EXIT, negative(1), 0, negative(1)
	missing := len(im.threads)
	err = im.eachThread(func(tid int) error {
		t := &ending
		if im.threads[tid] != nil {
			t = im.threads[tid]
			missing--
		}
		return errors.Join(unix.PtraceSetRegs(tid, &t.registers), t.moveVectors(unix.PTRACE_SETREGSET, tid), t.moveSignals(unix.PTRACE_SETSIGMASK, tid))
	})
	if err == nil && missing > 0 {
		err = errors.New("a thread has ended")
	}
	return err
}

func (im *image) path(name string) string { return filepath.Join("/proc", strconv.Itoa(im.pid), name) }

func (im *image) numbers(folder string) (all []int) {
	entries, _ := os.ReadDir(im.path(folder))
	for _, e := range entries {
		n, _ := strconv.Atoi(e.Name())
		all = append(all, n)
	}
	return all
}

func (im *image) eachThread(visit func(tid int) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, tid := range im.numbers("task") {
		if err := unix.PtraceSeize(tid); err != nil {
			return fmt.Errorf("ptrace: %w", err)
		}
		err := unix.PtraceInterrupt(tid)
		if err == nil {
			_, err = unix.Wait4(tid, nil, unix.WALL, nil)
		}
		if err = errors.Join(err, visit(tid), unix.PtraceDetach(tid)); err != nil {
			return err
		}
	}
	return nil
}

// seek moves one of the process's files in the data directory to an offset, unless that is -1, and returns where it is.
func (im *image) seek(n int, to int64) (openFile, error) {
	process, err := unix.PidfdOpen(im.pid, 0)
	if err != nil {
		return openFile{}, err
	}
	defer unix.Close(process)
	fd, err := unix.PidfdGetfd(process, n, 0)
	if err != nil {
		return openFile{}, err
	}
	defer unix.Close(fd)
	var info unix.Stat_t
	if err := unix.Fstat(fd, &info); err != nil || n <= unix.Stderr || info.Mode&unix.S_IFMT != unix.S_IFREG {
		return openFile{info.Ino, -1}, err
	}
	if to >= 0 {
		_, err = unix.Seek(fd, to, unix.SEEK_SET)
	}
	at, err2 := unix.Seek(fd, 0, unix.SEEK_CUR)
	return openFile{info.Ino, at}, errors.Join(err, err2)
}

// execWithoutAIO becomes another program, for which the kernel has no asynchronous writes. No image could hold those.
func execWithoutAIO(args []string) error {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_IO_SETUP, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(raw.Pointer(program))); errno != 0 {
		return errno
	}
	// A signal for the parent's death belongs to the thread that was started, which this may not be.
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	return unix.Exec(args[0], args, os.Environ())
}

func (t *thread) moveVectors(request, tid int) error {
	buffer := unix.Iovec{Base: raw.SliceData(t.vectors), Len: uint64(len(t.vectors))}
	err := ptrace(request, tid, unix.NT_X86_XSTATE, raw.Pointer(&buffer))
	t.vectors = t.vectors[:buffer.Len]
	return err
}

func (t *thread) moveSignals(request, tid int) error {
	return ptrace(request, tid, raw.Sizeof(t.blocked), raw.Pointer(&t.blocked))
}

func ptrace(request, tid int, address uintptr, data raw.Pointer) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), address, uintptr(data), 0, 0); errno != 0 {
		return errno
	}
	return nil
}
