package sqlwork

import (
	"slices"
	"strings"
)

// Resets returns the settings that some statements of PostgreSQL put back to their defaults.
func Resets(t Tokens) (names []string) {
	for i, token := range t {
		switch first := slices.Contains([]string{"", ";", "begin", "then", "else", "loop"}, t.At(i-1)); {
		case first && token == "reset":
			name, _ := settingName(t[i+1:])
			names = append(names, name)
		case first && token == "set" && t.At(i+1) == "local":
			name, value := settingName(t[i+2:])
			if value == "default" || name == "timezone" && value == "local" || name == "role" && strings.TrimPrefix(value, "'") == "none" {
				names = append(names, name)
			}
		case token == "set_config" && (t.At(i+4) == "null" || t.At(i+2) == "'role" && t.At(i+4) == "'none"):
			names = append(names, strings.TrimPrefix(t.At(i+2), "'"))
		case t.At(i-1) == "do" && strings.HasPrefix(token, "'"):
			names = append(names, Resets(Postgres.Scan(token[1:]))...)
		}
	}
	return names
}

// settingName takes what follows SET LOCAL or RESET, and also returns the first token of any value.
func settingName(t Tokens) (name, value string) {
	name, next := t.At(0), 1
	switch name + " " + t.At(1) {
	case "time zone":
		name, next = "timezone", 2
	case "session authorization":
		name, next = "role", 2
	}
	for ; t.At(next) == "."; next += 2 {
		name += "." + t.At(next+1)
	}
	if t.At(next) == "to" || t.At(next) == "=" {
		next++
	}
	return name, t.At(next)
}
