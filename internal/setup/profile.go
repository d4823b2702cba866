package setup

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

// A profileSource is a file, or else some text. Errors use its name, and never quote the text,
// which holds a private key.
type profileSource struct {
	name string
	path string
	text []byte
}

func findProfile(path string, text []byte, role pki.Role) (profileSource, error) {
	switch {
	case path != "" && text != nil:
		return profileSource{}, errors.New("give either the path of a profile or WithProfile, not both")
	case looksLikeText(path):
		return profileSource{}, errors.New("this is the text of a profile and not its path: pass it to WithProfile")
	case path != "":
		return profileSource{name: path, path: path}, nil
	case text != nil:
		return profileSource{name: "the profile given to WithProfile", text: text}, nil
	}
	variables := []string{"KEELWRIGHT_" + strings.ToUpper(role.String()) + "_PROFILE", "KEELWRIGHT_PROFILE"}
	i := slices.IndexFunc(variables, func(name string) bool { return os.Getenv(name) != "" })
	if i < 0 {
		return profileSource{}, fmt.Errorf("there is no profile: give its path, use WithProfile, or set %s", variables[0])
	}
	value := os.Getenv(variables[i])
	if looksLikeText(value) {
		return profileSource{name: "the profile in " + variables[i], text: []byte(value)}, nil
	}
	return profileSource{name: value, path: value}, nil
}

// looksLikeText also catches a profile whose line breaks were lost on its way into a variable.
func looksLikeText(s string) bool {
	return strings.Contains(s, "\n") || strings.Contains(s, "PRIVATE KEY")
}

func (s profileSource) load() (*config.Profile, error) {
	if s.path != "" {
		return config.Load(s.path)
	}
	p, err := config.Parse(s.text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.name, err)
	}
	return p, nil
}
