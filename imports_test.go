package keelwright_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestTheSDKCompilesInNoServerOrDriver(t *testing.T) {
	heavy := regexp.MustCompile(`keelwright/(api|store|verify|internal/(agent|server))|connectrpc|protobuf|pebble|^database/sql$|^net/http$`)
	for _, dependency := range strings.Fields(string(must(exec.Command("go", "list", "-deps", ".").Output()))) {
		if heavy.MatchString(dependency) {
			t.Errorf("importing the SDK compiles in %s", dependency)
		}
	}
}
