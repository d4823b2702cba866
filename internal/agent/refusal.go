package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/keelwright/keelwright"
)

// RefusedSuffix follows the socket's path in the name of a file, which tells libraries that the store was refused.
// A message would not do: the agent exits, and a program that started later would take that for an outage.
const RefusedSuffix = ".refused"

const refusedText = "This agent's database is not its service's store, so libraries run no statement there.\n" +
	"The agent's log says how to go on. It removes this file once the acceptors have admitted its database.\n"

// noteRefusal makes that file, if a refusal is why the service has stopped.
func (a *agent) noteRefusal(why error) error {
	if a.Socket == "" || !errors.Is(why, keelwright.ErrWrongStore) {
		return nil
	}
	if err := os.WriteFile(a.Socket+RefusedSuffix, []byte(refusedText), 0o644); err != nil {
		return fmt.Errorf("stop the application, which could not be told that its database was refused: %w", err)
	}
	return nil
}

// clearRefusal follows the store's admission.
func (a *agent) clearRefusal() error {
	if a.Socket == "" {
		return nil
	}
	if err := os.Remove(a.Socket + RefusedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("telling libraries that their database is no longer refused: %w", err)
	}
	return nil
}
