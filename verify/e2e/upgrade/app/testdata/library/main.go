// Library is a service that runs an agent, and handles orders through the agent's reference library. It is in
// testdata so that the module need not require the agent's. The tag "old" or "current" chooses the library's interface.
//
//	library KEELWRIGHT PROFILE SOCKET DATABASE
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/stores"
)

func main() {
	signal.Ignore(syscall.SIGTERM) // the agent gets it too, and this ends when that has
	socket, database := os.Args[3], os.Args[4]
	// A kill returns when this program has ended, and the last one's agent may outlive that by a moment.
	for conn, err := net.Dial("unix", socket); err == nil; conn, err = net.Dial("unix", socket) {
		conn.Close()
		time.Sleep(10 * time.Millisecond)
	}
	cmd := exec.Command(os.Args[1], "agent", "--service", os.Args[2], "--socket", socket, "--postgres", database)
	cmd.Stderr = os.Stderr
	agent, err := subprocess.Start(cmd, subprocess.Options{ShareGroup: true})
	if err != nil {
		log.Fatal(err)
	}
	open(context.Background(), socket, database, func(s *reference.Scope, payload []byte) (result []byte, err error) {
		report := stores.Report(func(_ keelwright.Request, token []byte) error { result = token; return nil })
		err = report.Handle(keelwright.Request{Part: keelwright.Part{Service: "agent"}, Payload: payload}, func(ref, token string) error {
			return run(s, fmt.Sprintf(`INSERT INTO orders VALUES ('%s', '%s')`, ref, token))
		})
		if errors.Is(err, keelwright.ErrDeclined) {
			err = reference.Decline(err.Error())
		}
		return result, err
	})
	os.Exit(agent.State().ExitCode())
}
