//go:build unix

package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
)

// addSix is the command that adds six acceptors in three zones.
func (b *book) addSix(ctx context.Context, with build) *exec.Cmd {
	addresses, err := localcluster.FreeAddresses(6)
	must(b.T, err)
	args := []string{"add", b.Join()}
	for i, address := range addresses {
		args = append(args, fmt.Sprint("--acceptors=", address, "@zone-", i%3))
	}
	return exec.CommandContext(ctx, with.program("keelwright"), args...)
}

// refuseSix tries to add them while the acceptors still run 28b0bb78, which would ignore them.
func (b *book) refuseSix(current build) {
	ctx, cancel := context.WithTimeout(b.Context(), patience)
	defer cancel()
	if said, _ := b.addSix(ctx, current).CombinedOutput(); !bytes.Contains(said, []byte("upgrade every acceptor")) {
		b.Fatalf("adding six acceptors before the upgrade: %s", said)
	}
}

// moveToSix exchanges the group of three for one of six, and has that lose a zone. No client or service restarts.
func (b *book) moveToSix(current build) {
	ctx, cancel := context.WithTimeout(b.Context(), patience)
	defer cancel()
	var said bytes.Buffer
	add := b.addSix(ctx, current)
	add.Stdout, add.Stderr = &said, &said
	must(b.T, add.Start())
	b.await("the new group's folders", func(context.Context) error {
		authority, err := config.LoadAuthority(b.Authority())
		if err == nil && authority.SizeOf(1) == 0 {
			return os.ErrNotExist
		}
		return err
	})
	for id := 16; id < 22; id++ {
		b.start(fmt.Sprint("acceptor-", id), current, false)
	}
	if err := add.Wait(); err != nil {
		b.Fatalf("adding six acceptors: %v\n%s", err, &said)
	}
	b.await("both groups", b.whole)
	b.awaitProgress("the addition")
	command(b.T, b.Join(), current.program("keelwright"), "retire", ".", "--group", "0")
	for _, name := range append([]string{"acceptor-17", "acceptor-20"}, acceptors...) {
		b.processes[name].Kill()
		delete(b.processes, name)
	}
	b.awaitProgress("the retirement and the loss of a zone")
}
