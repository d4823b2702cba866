package provision

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/internal/protocol"
)

func founded(t *testing.T) Folder {
	f := Folder(t.TempDir())
	if _, err := Create(f, []string{"10.0.0.1:7400"}, config.ServerSettings{Services: []string{"yard"}}); err != nil {
		t.Fatal(err)
	}
	return f
}

// The authority's name is so long that its next version cannot be written. The command stops where a kill could stop it.
func TestNoProfileIsHandedOutThatTheLedgerLacks(t *testing.T) {
	f := founded(t)
	authority := f.Join(strings.Repeat("a", 255))
	if err := os.Rename(f.Authority(), authority); err != nil {
		t.Fatal(err)
	}
	order := Order{Role: "client", Names: []string{"quotes"}, Path: f.Join("quotes.toml")}
	if _, _, err := Issue(t.Context(), authority, order); err == nil {
		notrun.SkipIf(t, errors.New("this file system takes longer names"))
	}
	if _, err := os.Stat(order.Path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the ledger was not written, and looking for the profile gives %v", err)
	}
	if err := os.Rename(authority, f.Authority()); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Issue(t.Context(), f.Authority(), order); err != nil {
		t.Errorf("run again, the command says: %v", err)
	}
}

// The folder is put back as a kill just after the ledger would have left it.
func TestARotationThatIsRunAgainLeavesOneGoodKey(t *testing.T) {
	f := founded(t)
	path := f.Service("yard")
	before, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	_, err = Rotate(t.Context(), f.Authority(), []string{path}, 0)
	if err := errors.Join(err, os.Rename(path, path+".unissued"), os.WriteFile(path, before, 0o600)); err != nil {
		t.Fatal(err)
	}
	rotations, err := Rotate(t.Context(), f.Authority(), []string{path}, 0)
	if err != nil {
		t.Fatal(err)
	}
	a, err := config.LoadAuthority(f.Authority())
	if err != nil {
		t.Fatal(err)
	}
	for _, i := range a.Issued {
		if held := rotations[0].New; i.Holder == held.Holder && i.Replaced == (i.Key == held.Key) {
			t.Errorf("the profile has the key %s, and the ledger lists %s with Replaced = %v", held.Key, i.Key, i.Replaced)
		}
	}
}

// After a kill, somebody copied the draft into its place. So its key has been in use, and is for the next rotation to replace.
func TestAKeyThatWasCopiedFromADraftStaysInTheLedger(t *testing.T) {
	f := founded(t)
	path := f.Service("yard")
	inUse, err := os.ReadFile(path)
	if err := errors.Join(err, os.WriteFile(path+".unissued", inUse, 0o600)); err != nil {
		t.Fatal(err)
	}
	rotations, err := Rotate(t.Context(), f.Authority(), []string{path}, 0)
	if err != nil {
		t.Fatal(err)
	}
	a, err := config.LoadAuthority(f.Authority())
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(a.Issued, func(i config.Issue) bool { return i.Key == rotations[0].Old.Key && i.Replaced }) {
		t.Error("the ledger does not list the key that was replaced")
	}
}

// The cluster's folder keeps the profiles of machines that have left, and a pattern such as acceptor-* names them.
func TestARotationGivesNoKeyToAMachineThatHasLeft(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	f, second := founded(t), config.Acceptor{Address: "10.0.0.2:7400", Generation: config.NextGeneration(0)}
	check(f.Replace(t.Context(), protocol.Layout{}, nil, second, config.ServerSettings{}, func() error { return nil }))
	want := func(rotated int, paths ...string) {
		t.Helper()
		rotations, err := Rotate(t.Context(), f.Authority(), paths, 0)
		if len(rotations) != rotated || (rotated == 0) != (err != nil) || rotated > 0 && rotations[0].Profile != f.Machine(second) {
			t.Errorf("rotating %v gave %v, %v", paths, rotations, err)
		}
	}
	want(1, f.Acceptor(0), f.Machine(second))
	want(0, f.Acceptor(0))

	revoke := func(a *config.Authority) error { return a.RevokeAcceptor(0) }
	check(Edit(t.Context(), f.Authority(), revoke))
	want(1, f.Machine(second)) // a member whose key has leaked

	_, err := f.AddGroup(t.Context(), protocol.Layout{}, []string{"10.0.0.3:7400"}, config.ServerSettings{})
	check(err)
	check(Edit(t.Context(), f.Authority(), func(a *config.Authority) error {
		a.Retired = append(a.Retired, config.Retirement{Group: 0})
		return a.SetAcceptors(config.InGroup(a.Acceptors, 1))
	}))
	want(1, f.Machine(second)) // it has yet to confirm its retirement
	check(Edit(t.Context(), f.Authority(), revoke))
	want(0, f.Machine(second))
}
