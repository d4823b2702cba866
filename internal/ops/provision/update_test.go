package provision

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
)

func TestProfilesFollowTheAuthorityWhateverTheFolderIsCalled(t *testing.T) {
	for _, name := range []string{"prod", "prod[eu]"} {
		f := Folder(filepath.Join(t.TempDir(), name))
		if _, err := Create(f, []string{"10.0.0.1:7400"}, config.ServerSettings{Services: []string{"yard"}}); err != nil {
			t.Fatal(err)
		}
		_, quotes, err := Issue(t.Context(), f.Authority(), Order{Role: "client", Names: []string{"quotes"}})
		if err != nil {
			t.Fatal(err)
		}
		added, err := f.AddGroup(t.Context(), protocol.Layout{}, []string{"10.0.1.1:7400"}, config.ServerSettings{})
		if err != nil {
			t.Fatal(err)
		}
		allList := func(want bool) {
			t.Helper()
			for _, path := range []string{f.Admin(), f.Client(), f.Service("yard"), quotes} {
				p, err := config.Load(path)
				if err != nil {
					t.Fatal(err)
				}
				if slices.Contains(p.Acceptors, added[0]) != want {
					t.Errorf("%s lists %v", path, p.Acceptors)
				}
			}
		}
		allList(true)
		if err := f.Withdraw(t.Context(), added); err != nil {
			t.Fatal(err)
		}
		allList(false)
	}
}
