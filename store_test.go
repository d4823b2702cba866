package keelwright

import (
	"errors"
	"strings"
	"testing"
)

func TestANilStoreIsInvalid(t *testing.T) {
	err := Serve(t.Context(), "yard.toml", nil)
	if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "the store is nil") {
		t.Errorf("got %v, want ErrInvalid because the store is nil", err)
	}
}
