package apitest_test

import (
	"context"
	"errors"
	"maps"
	"testing"

	"github.com/keelwright/keelwright"
)

func TestAKeyThatIsReusedWithAnotherFingerprintIsRefused(t *testing.T) {
	ctx, client := dial(t)
	billing := serve(t, 1, counter)
	service := billing.services[0]
	book := func(customer string, opts ...keelwright.TxOption) (keelwright.Result, error) {
		return client.Run(ctx, func(ctx context.Context) error {
			_, err := step(ctx, service, customer)
			return errors.Join(err, keelwright.SetResult(ctx, "for", []byte(customer)))
		}, append(opts, keelwright.Key(service, "order 1"), keelwright.ReadYourWrites())...)
	}
	first := must(book("ann", keelwright.Fingerprint([]byte("ann"))))

	for name, opts := range map[string][]keelwright.TxOption{"the same fingerprint": {keelwright.Fingerprint([]byte("ann"))}, "none": nil} {
		again, err := book("ann", opts...)
		if err != nil || !again.Repeated || again.ID != first.ID || !maps.EqualFunc(again.Values, first.Values, func(a, b []byte) bool { return string(a) == string(b) }) {
			t.Errorf("a retry with %s gave %+v, %v, and the first try gave %+v", name, again, err, first)
		}
	}
	other, err := book("bob", keelwright.Fingerprint([]byte("bob")))
	if !errors.Is(err, keelwright.ErrKeyReused) || !errors.Is(err, keelwright.ErrUnknown) || len(other.Values) > 0 {
		t.Errorf("another customer's request gave %+v, %v", other, err)
	}
	if ann, bob := must(billing.Count(service, "ann")), must(billing.Count(service, "bob")); ann != 1 || bob != 0 {
		t.Errorf("ann was charged %d times, and bob %d", ann, bob)
	}
	if _, err := client.Exec(ctx, []keelwright.Op{{Service: service}}, keelwright.Fingerprint(nil)); !errors.Is(err, keelwright.ErrInvalid) {
		t.Errorf("a fingerprint with no key gave %v", err)
	}
}
