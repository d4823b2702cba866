// Package stricttoml reads TOML that people edit, so that no line of it is ignored. Its errors never quote a value.
package stricttoml

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Text returns a file without the byte-order mark that some editors put first.
func Text(file []byte) []byte { return bytes.TrimPrefix(file, []byte("\ufeff")) }

// Decode refuses any key that into has no field for. All keys must be in lower case.
func Decode(file []byte, into any) error {
	if bytes.HasPrefix(file, []byte("\xff\xfe")) || bytes.HasPrefix(file, []byte("\xfe\xff")) {
		return errors.New("it is in UTF-16: save it as UTF-8")
	}
	var all map[string]any
	text := Text(file)
	err := cmp.Or(toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into), toml.Unmarshal(text, &all))
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	} else if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		return fmt.Errorf("line %d: %w", line, syntax)
	}
	return cmp.Or(err, checkCase(all))
}

// checkCase is needed because the decoder matches a field in any case, and so lets one spelling of a key replace another.
func checkCase(value any) (err error) {
	switch value := value.(type) {
	case []any:
		for _, each := range value {
			err = cmp.Or(err, checkCase(each))
		}
	case map[string]any:
		for key, each := range value {
			if lower := strings.ToLower(key); key != lower {
				return fmt.Errorf("unknown key %q: write it as %q", key, lower)
			}
			err = cmp.Or(err, checkCase(each))
		}
	}
	return err
}
