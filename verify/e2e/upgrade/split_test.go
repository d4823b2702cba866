//go:build unix

package upgrade

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

func TestOnlyAClientFromBeforeShardsIsRefusedAFirstShardsWord(t *testing.T) {
	t.Parallel()
	const program = "verify/e2e/upgrade/testdata/await"
	dir := t.TempDir()
	for _, commit := range []string{released, latestRelease} {
		command(t, checkOut(t, commit, program), "go", "build", "-buildvcs=false", "-o", filepath.Join(dir, commit), "./"+program)
	}
	cluster := keelwrighttest.New(t)
	for service, opts := range map[string][]keelwright.Option{"whole": nil, "split": {keelwright.WithShards(1)}} {
		db, err := embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil },
			embedded.WithShardKey(func(key string) string { return key }))
		must(t, err)
		served, err := keelwright.Start(context.Background(), cluster.ServiceProfile(service), db, opts...)
		must(t, err)
		t.Cleanup(func() { must(t, errors.Join(served.Close(), db.Close())) })
		cluster.Await(service)

		var id keelwright.ID
		(&fleet{T: t}).await("a commit", func(ctx context.Context) (err error) {
			id, err = cluster.Client().Commit(ctx, keelwright.Op{Service: service, By: "key"})
			return err
		})
		for _, commit := range []string{released, latestRelease} {
			out, err := exec.Command(filepath.Join(dir, commit), cluster.ClientProfile("desk-"+commit), id.String(), service).CombinedOutput()
			if refuse := commit == released && service == "split"; refuse != (err != nil) || refuse != strings.Contains(string(out), "upgrade the client") {
				t.Errorf("the Await of %s at the %s service gave %v: %s", commit, service, err, out)
			}
		}
	}
}
