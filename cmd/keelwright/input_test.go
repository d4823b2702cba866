package main

import (
	"bytes"
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestBadInputMakesNothing(t *testing.T) {
	s := newShell(t)
	for line, want := range map[string]string{
		"statsu":                     "Did you mean",
		"status --nonsense":          "keelwright status --help",
		"status":                     "keelwright dev",
		"init":                       "the folder to make",
		"init c":                     "--acceptors",
		"init c --acceptors a:1,b:1": "odd number",
		"init c --acceptors a,b,c":   "not host:port",
		"init c --acceptors a:1 --services x,y/z":    `service name "y/z"`,
		"init c --acceptors a:1 --services x,x":      "named twice",
		"init c --acceptors a:1 --vote-deadline 10s": "P4",
		"dev --acceptors 8":                          "odd number",
		"init c --acceptors a:1@x,b:1@x,c:1@y":       `losing the zone "x"`,
		"init c --acceptors a:1@x,b:1@y,c:1@y,d:1@z": `losing the zone "y"`,
		"serve":                  "--profile",
		"serve -p missing.toml":  "no such file",
		"issue service":          "say what to issue",
		"issue service yard":     "with --authority",
		"add c":                  "needs --acceptors",
		"replace c --acceptor 0": "needs --with",
		"retire c":               "needs --group",
		"retire c --group 0":     "the folder that `keelwright init` made",
		"tx":                     "the transaction's id",
		"tx 1234":                "not a transaction id",
	} {
		s.fails(line, want)
	}
	if made := must(os.ReadDir(s.dir)); len(made) > 0 {
		t.Errorf("bad input made %v", made)
	}
}

func TestMistakesWithACluster(t *testing.T) {
	s := newShell(t)
	address := s.found(1)[0]
	s.fails("init c --acceptors a:1", "not empty")
	s.fails("issue service yard --authority c/authority.toml", "never overwritten")
	s.fails("issue acceptor 3 --authority c/authority.toml", "the roles are")
	s.fails("issue service reefer --authority c/client.toml", "not a cluster's authority")
	s.fails("serve -p c/client.toml", "not an acceptor's profile")
	s.fails("status -p c/client.toml", "admin role")
	s.fails("status -p c/admin.toml", "no acceptor answered")
	s.fails("tx -p c/admin.toml "+unusedID, "may have committed")

	const serve = "serve -p c/acceptor-0/acceptor.toml"
	tcp := must(net.Listen("tcp", address))
	s.fails(serve, "Is this acceptor already running?")
	tcp.Close()
	udp := must(net.ListenPacket("udp", address))
	s.fails(serve, "Is this acceptor already running?")
	udp.Close()

	profile := must(os.ReadFile(filepath.Join(s.dir, "c/acceptor-0/acceptor.toml")))
	variant := func(name, old, new string) string {
		path := filepath.Join(s.dir, "c/acceptor-0", name)
		if err := os.WriteFile(path, bytes.ReplaceAll(profile, []byte(old), []byte(new)), 0o600); err != nil {
			t.Fatal(err)
		}
		return "serve -p c/acceptor-0/" + name
	}
	s.fails(variant("typo.toml", "retention =", "retnetion ="), `unknown key "server.retnetion"`)
	s.fails(variant("unmounted.toml", "dir = 'data'", "dir = 'elsewhere'"), "keelwright rejoin")

	s.start(serve, nil)
	s.eventually("status -p c/admin.toml", "1 of 1 acceptors are serving")
	s.fails(variant("twin.toml", address, freeAddress()), "is another server using it?")
}

// KEELWRIGHT_PROFILE may hold a profile's text for the SDK (docs/reference/settings.md), and the commands read
// the same variable. No private key may reach a log or an error (SECURITY.md).
func TestNoCommandPrintsTheKeyInTheProfileVariable(t *testing.T) {
	s := newShell(t)
	s.found(1)
	for line, profile := range map[string]string{
		"status":        "c/admin.toml",
		"status --help": "c/admin.toml",
		"console":       "c/admin.toml",
		"serve":         "c/acceptor-0/acceptor.toml",
		"serve --help":  "c/acceptor-0/acceptor.toml",
	} {
		text := string(must(os.ReadFile(filepath.Join(s.dir, profile))))
		_, key, _ := strings.Cut(text, "-----BEGIN PRIVATE KEY-----\n")
		key, _, _ = strings.Cut(key, "\n")
		if len(key) < 40 {
			t.Fatal("set-up: the profile has no key")
		}
		ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second) // one that takes the text may run until it is stopped
		cmd := exec.CommandContext(ctx, binary, strings.Fields(line)...)
		cmd.Dir, cmd.Env = s.dir, append(os.Environ(), profileVariable+"="+text)
		out, _ := cmd.CombinedOutput()
		if cancel(); strings.Contains(string(out), key) {
			t.Errorf("keelwright %s printed the private key", line)
		}
	}
}

func TestForceTakesNoFalseFlagForAnOrder(t *testing.T) {
	s := newShell(t)
	s.found(1)
	for _, flags := range []string{"--abort=false", "--commit=false", "--commit --abort"} {
		s.fails("force -p c/admin.toml "+unusedID+" "+flags, "exactly one of")
	}
}
