package main

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"testing"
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
		"dev --acceptors 4":                          "odd number",
		"serve":                                      "--profile",
		"serve -p missing.toml":                      "no such file",
		"issue service":                              "say what to issue",
		"issue service yard":                         "with --authority",
		"add c":                                      "needs --acceptors",
		"replace c --acceptor 0":                     "needs --with",
		"retire c":                                   "needs --group",
		"retire c --group 0":                         "the folder that `keelwright init` made",
		"tx":                                         "the transaction's id",
		"tx 1234":                                    "not a transaction id",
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
