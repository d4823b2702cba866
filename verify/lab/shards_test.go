package lab

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAShardIsAddedThoughItsMoverAndStoresDie(t *testing.T) {
	t.Parallel()
	_, out := mustHold(t, small(t, "3s", `
		{at = "0.1s", do = "add-shard"},
		{at = "0.2s", for = "0.2s", do = "kill", target = ["client:0"]},
		{at = "0.7s", for = "0.3s", do = "power-loss", target = ["service:0", "acceptor:1"]}`,
		"cluster.services=1", "cluster.shards=2", "load.participants=[1, 1]", "load.style=results", "load.keyed=0.3"))
	if log, err := os.ReadFile(filepath.Join(out, "logs", "client-0.log")); !strings.Contains(string(log), "s0 has 3 shards") {
		t.Errorf("the move did not end: %v\n%s", err, log)
	}
}
