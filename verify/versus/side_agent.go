package main

// These services are in other languages, and each has an agent. Their sources are among their libraries' tests.

import (
	"cmp"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
)

func init() {
	for name, folder := range map[string]string{"node": "typescript", "python": "python", "java": "java"} {
		systems[name+"-commit"] = system{engine: postgreSQL, floor: "commit", listens: true, dial: dialWhole, setUp: startAgents(folder)}
		systems[name+"-joined"] = system{engine: postgreSQL, floor: "joined", listens: true, dial: dialJoined, setUp: startAgents(folder)}
	}
}

// startAgents starts a cluster, and the services of the library in a folder of sdk. Each listens only once it takes payloads.
func startAgents(folder string) func(*trial) error {
	return func(t *trial) error {
		root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/keelwright/keelwright").Output()
		if err != nil {
			return fmt.Errorf("the libraries can be measured only in a checkout: %w", err)
		}
		library := filepath.Join(strings.TrimSpace(string(root)), "sdk", folder)
		if out, err := exec.Command(filepath.Join(library, "prepare")).CombinedOutput(); err != nil {
			return fmt.Errorf("sdk/%s/prepare: %w\n%s", folder, err, out)
		}
		err = startCluster(t)
		for i := 0; i < services && err == nil; i++ {
			err = t.startWithAgent(i, filepath.Join(library, "versus-app"))
		}
		return err
	}
}

func (t *trial) startWithAgent(i int, program string) error {
	name, socket := serviceName(i), filepath.Join(t.dir, fmt.Sprint(i, ".sock"))
	agent := exec.Command(t.keelwright, "agent", "--socket", socket, "--service", t.cluster.Service(name), "--postgres", t.databases[i])
	if err := t.start(roleAgents, name+"-agent", agent); err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(t.addresses[i])
	service := exec.Command(program, port)
	service.Env = []string{"KEELWRIGHT_AGENT=" + socket, "KEELWRIGHT_TEST_DATABASE=" + t.databases[i],
		fmt.Sprint("CONNECTIONS=", cmp.Or(t.Handlers, 32)), "TAKE=" + t.engine.take, "RECORD=" + t.engine.record}
	return t.start(roleServices, name, service)
}
