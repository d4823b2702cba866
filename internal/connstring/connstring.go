// Package connstring keeps passwords out of the errors for malformed connection strings. The drivers quote a string, or
// a piece of it, and can hide only a password that they have found. So nothing of one that cannot be split is passed on.
package connstring

import (
	"errors"
	"fmt"
	"strings"
)

const malformed = "the connection string is malformed, and is not shown since it may have a password"

// PostgresError takes any error of pgx's. One that quotes the string is replaced by its reason alone.
func PostgresError(err error) error {
	text := fmt.Sprint(err)
	end := strings.LastIndex(text, "`: ")
	switch {
	case !strings.Contains(text, "cannot parse `"):
		return err
	case end < 0, strings.Contains(text, "`: failed to parse as "):
		return errors.New(malformed + ": write postgres://user:password@host/database with signs percent-encoded, " +
			"or host=... password='...' with quotes")
	}
	return errors.New(malformed + ": " + text[end+len("`: "):])
}

// ParseMySQL calls the driver's parser. Its error is passed on only if the options alone cause it.
func ParseMySQL[Config any](source string, parse func(string) (Config, error)) (Config, error) {
	config, err := parse(source)
	if err == nil {
		return config, nil
	}
	if at := strings.LastIndexAny(source, "@/"); at >= 0 && source[at] == '/' && strings.Contains(source, "@") {
		_, options, _ := strings.Cut(source[at:], "?")
		if _, err := parse("/?" + options); err != nil {
			return config, fmt.Errorf("%s: %w", malformed, err)
		}
	}
	return config, errors.New(malformed + ": write user:password@tcp(host)/database?option=value, with signs in options percent-encoded")
}
