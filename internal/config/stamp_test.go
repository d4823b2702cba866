package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// linkedProfile is a profile that lies behind a link to a folder, as Kubernetes mounts one.
type linkedProfile struct {
	*Keyring
	dir, path string
}

// settledProfile returns a profile that has been unchanged for long enough that it is no longer read.
func settledProfile(t *testing.T, text string) linkedProfile {
	p := linkedProfile{dir: t.TempDir()}
	p.path = filepath.Join(p.dir, "data", "profile.toml")
	if err := p.swap("first", text); err != nil {
		t.Fatal(err)
	}
	p.Keyring = NewKeyring(must(Load(p.path)), time.Now)
	if _, ok := stampAll([]string{p.path}); !ok {
		t.Skip("there are no stamps on this system")
	}
	for range 3 {
		if must(p.Reload()); !p.NeedsReload() {
			t.Fatal("a stamp vouched for a file that another write could have left with the same one")
		}
	}
	time.Sleep(20 * time.Millisecond) // two of the kernel's longest ticks stand in for stampResolution
	p.stamps.since = p.stamps.since.Add(-stampResolution)
	if must(p.Reload()); p.NeedsReload() {
		t.Fatal("an unchanged profile is still read")
	}
	return p
}

func (p linkedProfile) swap(folder, text string) error {
	next := filepath.Join(p.dir, "next")
	return errors.Join(
		os.Mkdir(filepath.Join(p.dir, folder), 0o700),
		os.WriteFile(filepath.Join(p.dir, folder, "profile.toml"), []byte(text), 0o600),
		os.Symlink(folder, next),
		os.Rename(next, filepath.Dir(p.path)),
	)
}

func TestAProfileThatIsNoLongerReadIsReadAsSoonAsItChanges(t *testing.T) {
	a := newAuthority()
	first, next := textOf(t, must(a.Service("yard"))), textOf(t, must(a.Service("yard")))
	for len(next) != len(first) { // so that its size does not give it away
		first, next = next, textOf(t, must(a.Service("yard")))
	}
	for name, change := range map[string]func(linkedProfile) error{
		"overwritten, with its old date": func(p linkedProfile) error {
			date := must(os.Stat(p.path)).ModTime()
			return errors.Join(os.WriteFile(p.path, []byte(next), 0o600), os.Chtimes(p.path, date, date))
		},
		"renamed": func(p linkedProfile) error {
			return errors.Join(os.WriteFile(p.path+".new", []byte(next), 0o600), os.Rename(p.path+".new", p.path))
		},
		"swapped behind a link": func(p linkedProfile) error { return p.swap("second", next) },
	} {
		t.Run(name, func(t *testing.T) {
			p := settledProfile(t, first)
			if err := change(p); err != nil {
				t.Fatal(err)
			}
			if !p.NeedsReload() || !must(p.Reload()) {
				t.Error("the new credential was not taken")
			}
			if !p.NeedsReload() {
				t.Error("a second write would be missed, if it left the same stamp")
			}
		})
	}
}

func TestAProfileIsReadNowAndThenWhateverItsStampSays(t *testing.T) {
	p := settledProfile(t, textOf(t, must(newAuthority().Service("yard"))))
	v := p.stamps.vouched.Load()
	if v.until = v.until.Add(-stampsVouchFor); !p.NeedsReload() {
		t.Error("a stamp vouches for ever")
	}
}
